# Hadoop's adjacency lists were read as edges

Found by a model tester.

- **Symptom.** In a file `part-r-00000` with lines `URL<tab>URL URL`, each list became one id, with exit code 0.
- **Cause.** Only the extension selects the adjacency format, and a tab-separated id may contain spaces.
- **Fix.** Without a header or the option `delimiter`, `DelimiterCheck` refuses any unquoted target with space-separated URLs.
- **Test.** The tables of `TextEvidenceTest`.
- **Cost.** Such an id needs `delimiter=tab`.
- **Limit.** `a<tab>San Jose` is also one ordinary edge, `1<tab>2 3` a weighted one, and one URL may hold another after a comma. These keep their documented reading.
