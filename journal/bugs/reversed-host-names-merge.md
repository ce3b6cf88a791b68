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
- **Limit.** Below about 2% of the ids, such names could miss the sample; see the last section.

## Valid URLs were refused

- **Found by** a tester of that fix: a crawl of `https://edu.gov.ru/` counted as reversed.
- **Fix.** A URL whose host ends with a valid top-level domain does not vote for a reversal. Test: `HostNamesTest`.
- **Limit.** URLs such as `https://wiki.acme.intranet/` have the form of `http://de.example.www/`, and were still refused.

## Private networks, and minorities below 2%

- **Found by** a model, as the limits above. Release 950fe023 accepted `https://app.acme.intranet/`.
- **Cause.** Any top-level domain as a URL's first label voted for a reversal, although `app`, `wiki` and `hr` are common subdomains. Only the sample was examined.
- **Fix.** A URL votes for a reversal only if its host is valid only when reversed, and `intranet` is a private top-level domain (RFC 6762, appendix G). The tasks check every id: one host such as `de.example.www`, or one bare name such as `com.example.mail`, refuses the graph.
- **Rejected.** Refusing a single URL such as `http://edu.example.c`: a crawl's truncated links have that form, and no filter can select them.
- **Tests.** `DerivedGraphTest.contractionByDomainRefusesSingleReversedHostName` and `contractionByDomainAcceptsPrivateTopLevelDomains`, `HostNamesTest`.
- **Cost.** One malformed host of those forms now fails the job, as a `mailto:` id does. That includes a host graph of a crawl with truncated links, whose pages must be contracted instead. The check is a few string searches per host; not measured. URLs such as `http://de.example.mail/` no longer count as reversed, since they have the form of `http://hr.acme.lab1/`.
- **No fix is possible** for the rest. `com.example.blog` and `org.example.blog` are the reversed names of two domains, and also two valid hosts of the domain `example.blog`. Among ordinary hosts, both graphs have the same bytes. The manual states the precondition, and `inputs/ambiguous_names_misread` is expected to fail.
