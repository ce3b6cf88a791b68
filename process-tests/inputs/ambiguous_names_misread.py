"""Reversed hosts that are valid in both orders, and two unknown month names, must be read as meant, or refused.

The same bytes are also ordinary hosts and ordinary text. --control uses the usual order, and ISO dates.
"""

from harness import run_input_cases
from harness.job_results import JobResult


def check_reversed_minority(cluster, has_trigger):
    hosts = "com.example.blog,org.example.blog" if has_trigger else "blog.example.com,blog.example.org"
    edges = cluster.write_text("edges.csv", f"source,target\n{hosts}\nwww.a.com,www.b.com\nwww.c.com,www.d.com\n")
    graph, domains = cluster.create_path("graph"), cluster.create_path("domains")
    cluster.run_command("import", "--input", edges, "--output", graph, check=True)
    process = cluster.run_command("graph", "contract", graph, "--by", "domain", "--output", domains)
    result = JobResult(process.returncode, process.stderr, domains)
    return None if has_trigger and result.is_refused("top-level domain") else result.compare_summary(vertex_count=6)


def check_unknown_month_names(cluster, has_trigger):
    limit, value = ("2026-Maerz-15", "2026-Dezbr-20") if has_trigger else ("2026-03-15", "2026-12-20")
    edges = cluster.write_text("edges.csv", f"source,target,time\n1,2,{limit}\n2,3,{value}\n")
    result = cluster.run_job("wcc", edges, "--filter", f"time>='{limit}'")
    return None if has_trigger and result.is_refused("the filter compares") else result.compare_summary(edge_count=2)


run_input_cases([check_reversed_minority, check_unknown_month_names])
