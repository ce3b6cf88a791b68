"""Compares the response documents with the server's definitions."""

import re
from pathlib import Path

import lorvik

CLUSTER_PROTO = Path(__file__).parents[2] / "lorvik-common/src/main/protobuf/cluster.proto"


def test_job_states_match_server() -> None:
    definition = CLUSTER_PROTO.read_text().split("enum JobState {")[1].split("}")[0]
    assert list(lorvik.JobState) == re.findall(r"(\w+) = \d+;", definition)
