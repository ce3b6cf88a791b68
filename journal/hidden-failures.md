# Failures that a program catches

## Problem

API calls run engine code inside the program's stack frames. A program that wrapped `sendAlongEdge` in `catch (RuntimeException e)` swallowed the memory
limit and completed with messages missing. The same held for the message count limit, edge read errors, monotone violations, and a heap or stack overflow
between two words of a bytes message.

## Options

| Option | Verdict |
|---|---|
| Throw an `Error` | `catch (Throwable)` and `finally` still hide it |
| Record the failure in the exception's constructor, per thread | Misses errors that the JVM throws, and records those that the engine handles |
| Check a flag after each vertex | A load and a branch per vertex |
| Record it in an exception handler of each API method, and check once per partition | Chosen. A handler is an exception table entry, and runs no instruction until a call throws. Not timed. |

The handler clears the partition's active bits, which ends the vertex loop within 63 vertices. A second failure proves that the first was caught, and aborts
the jar's loops, so an endless retry ends too.

An invalid argument to these methods, such as a message above 16 MiB, is recorded as well. Telling it from an engine failure by exception type was
rejected: the engine and its storage libraries throw the same types. `HiddenFailureTest` tries each allocating call with each kind of handler.
