# The test kit

## Problem

A program that keeps state in a field passes every failure-free run and fails at the first crash in production. Users need to find that in a unit test.

## Options

| Option | Outcome |
|---|---|
| A sequential implementation of the API | Rejected: its delivery order, combining and limits would be a second version of the engine's. |
| The simulator | Rejected: it is in `lorvik-testing`, which depends on the command line, and its faults test the protocol, which a program cannot affect. |
| `ShardSet`, `SequentialStageDriver` and `RecordBuilder` under a small loop | Chosen. Only the routing of payloads and the choice of crashes are new code. |

One run crashes a worker after every superstep, so the cost is linear in the superstep count. The checkpoint comes after the crash, so every recovery redoes at least one superstep.
The master is replaced too, which finds state in its fields. Each worker has one program instance, so different worker counts reveal state that leaks from vertex to vertex.

The kit compares every superstep record and then the output. It cannot find behaviour that differs only between JVMs, such as the order of `Set.of`.

## Building the example in CI

Maven 3.8.7 has no chained local repository, and a reactor build would not test the installed POMs. `.ci/run-example` installs into a scratch repository whose top-level directories
are links to the user's, except `org/lorvik`.
