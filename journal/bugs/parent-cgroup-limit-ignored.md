# A worker ignored a parent cgroup's memory limit

- **Found by** a model tester, with mock cgroup files. Under a slice with 2 GiB, a worker took an off-heap limit of 100 GiB.
- **Cause.** Of cgroup v2, `getTotalMemorySize` reads only the leaf's `memory.max`.
- **Fix.** `MachineMemory` takes the smallest `memory.max` or `memory.high` of the cgroup and its visible ancestors, for the default budgets and for the spill file's page cache.
- **Tests.** `MachineMemoryTest`, `memory/parent_cgroup_limit_is_ignored`. Both use mock files.
- **Limit.** HotSpot's default heap ignores `memory.high`. Subtracting all of it would leave 16 MiB off-heap, so it counts as a quarter of the limit. A heap that grows beyond that is throttled, unless `-Xmx` is set.
