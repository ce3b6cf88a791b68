# Refuted: a vertex-id value of -1 on an unsigned graph

A model tester saw it printed as 9223372036854775807. That is right: `Vertex.getId` documents an unsigned id as its value minus 2^63, so -1 is
that id. All 2^64 values are ids, and none can mean "no vertex".
