# A lone text line among integer files

The lead said that a file with only `foo bar`, beside files with integer ids, becomes an edge. On real processes, it is refused as the first file and as the last: "the first row [foo, bar] may be a header, a title or data". Other words, and the option `header`, were not tried.
