"""Weighted pagerank with --vertex-values completes with Infinity, or with ranks that do not sum to 1.

The weights and the initial ranks are within their limits of 1e-250 to 1e250. Equal initial ranks must
give the result of a job without --vertex-values, or the job must fail.
--control uses the same weights with initial ranks of 1.
"""

import math

from lorvik_cluster import IS_CONTROL, Cluster, SetupError, run_check


def find_problems():
    problems = []
    with Cluster() as cluster:
        for weight, rank in (("1e-160", "1e160"), ("1e170", "1e-170")):
            rank = "1" if IS_CONTROL else rank
            edges = "".join(f"{edge} {weight}\n" for edge in ("1 2", "2 1", "2 3", "3 1"))
            job = ["pagerank", "--weighted", "--input", cluster.write_file(weight + ".txt", edges)]
            expected, errors = cluster.run_job(*job)
            if expected is None:
                raise SetupError(errors)
            ranks = cluster.write_file("ranks.txt", "".join(f"{id}\t{rank}\n" for id in (1, 2, 3)))
            values, _ = cluster.run_job(*job, "--vertex-values", ranks)
            if values and not all(math.isclose(float(values[id]), float(expected[id])) for id in expected):
                problems.append(f"weight {weight}, initial rank {rank}: got {values}, expected {expected}")
    return problems


run_check(find_problems)
