"""Shows a job's progress on stderr or in a notebook."""

from tqdm.auto import tqdm

from lorvik._documents import JobStatus


class ProgressBar:
    def __init__(self, is_enabled: bool | None) -> None:
        self._bar = tqdm(disable=None if is_enabled is None else not is_enabled)
        self._stage_name: str | None = None

    def show_status(self, status: JobStatus) -> None:
        label = f"{status.id} {status.state}"
        stage_name = ""
        total: int | None
        if status.stage:
            stage_name = status.stage.name
            count, total = status.stage.completed_task_count, status.stage.task_count
        else:
            iterations = status.parameters.get("iterations", "")
            count = max(status.superstep, 0)
            total = int(iterations) if iterations.isdecimal() else None
        self._bar.total = total
        if stage_name != self._stage_name:
            self._stage_name = stage_name
            self._bar.unit = "task" if status.stage else "superstep"
            self._bar.reset()
        detail = (status.reason or stage_name).partition("\n")[0]
        self._bar.update(count - self._bar.n)
        self._bar.set_description(f"{label} ({detail})" if detail else label)

    def close(self) -> None:
        self._bar.close()
