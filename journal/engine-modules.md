# The engine's modules

The engine was one Maven module of 19 top-level packages. They had no cycle, but `transport` imported `worker` and `coordinator`, `consensus` imported
`coordinator`, and the test kit excluded Netty and Ratis by name. It is now seven modules; `docs/architecture.md` lists them.

| Question | Options | Choice |
|---|---|---|
| `memory` throws two exceptions of `job`, and nearly every package uses `proto` | Split both packages across modules; move the exceptions; add a module below `memory` | `lorvik-common`. No package spans two jars, and one module runs protoc. |
| Where `log`, `checkpoint` and `shard` go | With the protocol, or with the data path | `lorvik-dataflow`: `exchange` writes log segments, and the test kit runs shards without a coordinator. |
| Transport and consensus must not use the state machines | A module of their own, or a rule | The event and network interfaces moved to `protocol`, and `ArchitectureTest` has the rule. |
| Java package names | Follow the modules, or stay | They stay, so the move consists of file renames, and the JVM options that name classes still apply. |

The cost: Maven runs a module's tests before it builds the next one, so on many cores the engine's test classes overlap less. That was not measured.

## What failed

- Maven leaves the jar of a removed module in `lorvik-cli/target/lib`, which the simulator puts on its class path. `bin/lorvik` now deletes the modules' jars before a build.
- The protobuf plugin leaves the class of a renamed message in `target`, where it no longer compiles. Renaming a message therefore needs a clean build in every checkout.
- Renaming "import" to "ghost" by word also changed a graph import in the fault harness, and Java source in a test's text block. The compiler found only the first.
