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

## Not built at first

Running a partition to its local fixed point would cut the grid's supersteps. But a value would then cross several edges in one superstep, so the superstep count
would depend on the partition count, and `--iterations` and fault drills would lose their meaning. It gains nothing on R-MAT, where 97% of edges leave their partition.
It was [built later](eager-delivery.md) for deep searches, together with the bound of the next section.

## Bounding only the repeated edges

On graphs with a large diameter, the window stops growing at 2^15 edges per superstep. We guessed that this makes a road network take far more supersteps than it must, and tried
a bound on the *repeated* edges instead: those sent, less the out-edges of newly reached vertices. The counts are deterministic, and every output was equal.

| Supersteps, calls of `computeVertex` | `road`, 9.8M edges | `grid`, 64M edges | Weighted `crawl`, 80M edges |
|---|---|---|---|
| **2^15 edges** | 4,358, 104M | 4,245, 70M | 2,092, 19M |
| 2^13 repeated edges | 5,043, 66M | 4,252, 63M | The same |
| 2^15 | 4,323, 106M | 4,231, 77M | The same |
| 2^17 | 3,647, 252M | 4,222, 163M | The same |
| 2^19 | 3,617, 655M | 4,222, 481M | The same |

**Not adopted.** On these graphs the hop count of the shortest paths sets the supersteps: saving 16% of them costs 2.4 times the work. The `road` model has no highways, so it cannot
show the case of few hops and many edges, in which the guess may still hold.
