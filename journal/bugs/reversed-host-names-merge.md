# `--by domain` merged reversed host names

- **Found by** a model that did not write the code.
- **Symptom.** `com.example.www` and `org.example.www` both became `example.www`.
- **Cause.** An unlisted last label counts as a suffix.
- **Fix.** The planner lets 128 evenly spaced ids vote by which end is the more likely top-level domain, and refuses a reversed graph. A rule per id was rejected: `com.example.blog` is also an ordinary host, and one malformed name would fail a crawl.
- **Tests.** `HostNamesTest`, `DerivedGraphTest`; `data/derived_graph_inputs`.
- **Cost and limits.** 128 dictionary reads. Only names such as `de.example.info` have the bytes of an ordinary graph, and are not detected.

## URLs and minorities

- **Cause.** Every URL voted against a reversal, and the majority decided alone.
- **Fix.** A URL votes by its host. Two sampled names that are valid only when reversed refuse the graph.
- **Limit.** Below about 2% of the ids, such names may miss the sample. Those bytes are also an ordinary crawl, whose links have a few malformed hosts.

## Valid URLs were refused

- **Found by** a tester of that fix: a crawl of `https://edu.gov.ru/` counted as reversed.
- **Fix.** A URL whose host ends with a valid top-level domain does not vote for a reversal. Test: `HostNamesTest`.
- **Limit.** URLs such as `https://wiki.acme.intranet/` have the form of `http://de.example.www/`, and are still refused.
