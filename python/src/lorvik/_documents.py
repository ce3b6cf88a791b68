"""The HTTP API's response documents."""

from enum import StrEnum

from pydantic import BaseModel


class JobState(StrEnum):
    QUEUED = "QUEUED"
    LOADING = "LOADING"
    RUNNING = "RUNNING"
    RECOVERING = "RECOVERING"
    PAUSED = "PAUSED"
    WRITING_OUTPUT = "WRITING_OUTPUT"
    COMPLETED = "COMPLETED"
    FAILED = "FAILED"
    CANCELLED = "CANCELLED"

    @property
    def is_terminal(self) -> bool:
        return self in (JobState.COMPLETED, JobState.FAILED, JobState.CANCELLED)


class Stage(BaseModel, frozen=True):
    """A running preparation stage, such as a step of an import."""

    name: str
    task_count: int
    completed_task_count: int


class Row(BaseModel, frozen=True):
    """A vertex id and its value, as the output prints them."""

    id: str
    value: str


class JobStatus(BaseModel, frozen=True, extra="allow"):
    """A job's status. `model_extra` has the API's other fields."""

    id: str
    name: str | None = None
    state: JobState
    reason: str | None
    error_code: str | None = None
    is_suspended: bool = False
    priority: int = 0
    max_workers: int | None = None
    superstep: int
    checkpoint_superstep: int | None
    parameters: dict[str, str]
    input: str | None
    output: str
    submit_time_ms: int
    start_time_ms: int | None
    end_time_ms: int | None
    options: dict[str, str]
    time_breakdown_ms: dict[str, int]
    vertex_count: int
    edge_count: int
    stage: Stage | None
    summary: dict[str, str]
    top: list[Row]


class Event(BaseModel, frozen=True, extra="allow"):
    """A job event. `model_extra` has the fields that depend on `type`."""

    type: str
    time_ms: int


class EventPage(BaseModel, frozen=True):
    events: list[Event]
    next_index: int
    ended: bool
