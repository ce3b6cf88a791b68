# When a vertex sends its distance

Synchronous Bellman-Ford relaxes each edge many times: on a weighted web graph of 200M edges it sent along 1,285M. No kernel makes up for that. Dijkstra's order
sends along each edge once, and delta-stepping comes close if its step suits the graph. The best step was about 0.03 on the web graph and 0.0003 on R-MAT, with
the same weights, and on R-MAT it grows ten thousand times during the job. So the master has to find it.

All options use only the public API: a vertex above the limit stays active and does not send. The counts below are deterministic. Web has 10M vertices and
200M edges, and R-MAT is scale 23 with 134M edges.

| Rule for the limit | Web: supersteps, edges sent | R-MAT: supersteps, edges sent |
|---|---|---|
| Effectively none | 45, 1,285M | |
| Add a given step; grow it while few vertices send again | 45, 936M with a step of 0.025 | 37, 150M with 0.0005; 31, 306M with 0.003 |
| Add a step that follows the ratio of delayed to undelayed senders | 45, 1,285M | 39, 137M |
| The same, and halve the distance to the nearest sender when the frontier explodes | 68, 336M | 36, 136M |
| Mean distance of the last senders plus a window, for 0.7 undelayed edges per edge sent | 55, 209M | 42, 135M |
| The same for 0.9, undamped | 48, 222M | 40, 139M |
| The same for 1.0, damped | 46, 226M | |

The first rules failed alike. While the frontier has a few vertices, any feedback is noise, the limit runs ahead of the wave, and a limit that only grows never
binds again. Steering the step also puts one integrator behind another, which oscillated. A window above the senders' mean moves back by itself, and its
feedback is a property of the graph: how many undelayed edges one sent edge causes.

The choice is 0.9, damped: 47 supersteps on the web graph and 33 on R-MAT.

## Grids

On a grid, Bellman-Ford's own ratio is 1, so a target of 1.0 never binds. Calls of `computeVertex` on a weighted 2,000 x 2,000 grid:

| Target | Small supersteps are not delayed below | Supersteps | Calls |
|---|---|---|---|
| 1.0 | 2^19 edges | 2,100 | 253M |
| 1.0 | 2^15 edges | 2,100 | 137M |
| 0.9 | 2^15 edges | 2,147 | 22M |

## Not built

Running a partition to its local fixed point would cut the grid's supersteps. But a value would then cross several edges in one superstep, so the superstep count
would depend on the partition count, and `--iterations` and fault drills would lose their meaning. It gains nothing on R-MAT, where 97% of edges leave their partition.
