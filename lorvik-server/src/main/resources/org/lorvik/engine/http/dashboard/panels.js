// Renders the text panels. Every string becomes a text node, and none is parsed as HTML.

import {
  describeEvent,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
} from "./format.js";

const MAX_EVENT_COUNT = 200;
const MAX_METER_COUNT = 5;
const STRAGGLER_FACTOR = 1.5;

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** Replaces only the children that differ, which preserves selections, focus and clicks. */
function updateChildren(id, children) {
  const parent = document.getElementById(id);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) {
      parent.append(child);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  while (parent.children.length > children.length) {
    parent.lastChild.remove();
  }
}

function createBadge(className, text) {
  return createElement("span", `badge ${className}`, text);
}

function createStateBadge(job) {
  return createBadge(job.state.toLowerCase(), job.state);
}

function createProgramName(job) {
  return createElement("strong", "name", (job.program ?? job.action).split(".").at(-1));
}

function createDefinitions(entries) {
  return entries
    .filter(([, value]) => value !== null)
    .map(([term, value]) =>
      createElement("div", "", createElement("dt", "", term), createElement("dd", "", value)),
    );
}

export function renderConnection(message) {
  Object.assign(document.getElementById("connection"), { hidden: !message, textContent: message });
}

export function renderCluster({ coordinators, workers }) {
  const liveWorkers = workers.filter((worker) => worker.alive);
  const lostCount = workers.length - liveWorkers.length;
  updateChildren("cluster", [
    ...coordinators.map(({ id, role, alive }) =>
      alive
        ? createBadge(role === "leader" ? "completed" : "queued", `${id} ${role}`)
        : createBadge("lost", `${id} down`),
    ),
    createBadge("normal", formatQuantity(liveWorkers.length, "live worker")),
    ...(lostCount ? [createBadge("lost", `${formatCount(lostCount)} lost`)] : []),
  ]);
  renderStragglers(liveWorkers.filter((worker) => worker.partitions.length));
  const sumValues = (getValue) => liveWorkers.reduce((sum, worker) => sum + getValue(worker), 0);
  const getMemory = (worker) => worker.metrics.native_memory_bytes;
  renderMeters(
    "memory",
    `${formatBytes(sumValues(getMemory))} of ${formatBytes(sumValues((worker) => worker.memory_bytes))} in use`,
    liveWorkers.map((worker) => ({
      name: worker.id,
      fraction: getMemory(worker) / worker.memory_bytes,
      text: formatBytes(getMemory(worker)),
      isHigh: getMemory(worker) > 0.9 * worker.memory_bytes,
    })),
  );
  const getLogBytes = (worker) => worker.metrics.log_bytes;
  const maxLogBytes = Math.max(1, ...liveWorkers.map(getLogBytes));
  renderMeters(
    "log",
    `${formatBytes(sumValues(getLogBytes))} on the workers' disks`,
    liveWorkers.map((worker) => ({
      name: worker.id,
      fraction: getLogBytes(worker) / maxLogBytes,
      text: formatBytes(getLogBytes(worker)),
    })),
  );
}

function renderStragglers(workers) {
  const durations = workers
    .map((worker) => worker.metrics.compute_ms)
    .sort((left, right) => left - right);
  const medianMs = durations[(durations.length - 1) >> 1];
  const meters = workers.map(({ id, metrics }) => ({
    name: id,
    fraction: metrics.compute_ms / Math.max(1, durations.at(-1)),
    text: formatDuration(metrics.compute_ms),
    isHigh: metrics.compute_ms > STRAGGLER_FACTOR * medianMs + 10,
  }));
  const summary = workers.length
    ? `Median ${formatDuration(medianMs)} busy, ${formatQuantity(meters.filter((meter) => meter.isHigh).length, "straggler")}`
    : "No worker has partitions";
  renderMeters("stragglers", summary, meters);
}

function renderMeters(id, summary, meters) {
  const rows = meters
    .sort((left, right) => right.fraction - left.fraction)
    .slice(0, MAX_METER_COUNT)
    .map(({ name, fraction, text, isHigh }) => {
      const fill = createElement("div", `fill ${isHigh ? "recomputing" : "normal"}`);
      fill.style.width = `${Math.min(100, 100 * fraction)}%`;
      return createElement(
        "div",
        "meter",
        Object.assign(createElement("span", "name", name), { title: name }),
        createElement("div", "track", fill),
        createElement("span", "value", text),
      );
    });
  updateChildren(id, [createElement("small", "", summary), ...rows]);
}

export function renderJobList(jobs, selectedJob) {
  const links = jobs.toReversed().map((job) => {
    const link = createElement(
      "a",
      "job",
      createProgramName(job),
      createStateBadge(job),
      createElement("small", "name", job.id),
    );
    link.href = `#${new URLSearchParams({ job: job.id })}`;
    link.ariaCurrent = job === selectedJob ? "true" : null;
    return link;
  });
  updateChildren("jobs", links.length ? links : [createElement("small", "", "None")]);
}

export function renderJob(job, history, ranges, nowMs) {
  const reason = document.getElementById("reason");
  reason.hidden = !job?.reason;
  reason.className = job?.state.toLowerCase();
  updateChildren("reason", [createElement("span", "", job?.reason ?? "")]);
  if (!job) {
    updateChildren("title", [
      createElement("span", "", "The cluster has no jobs. Submit one with lorvik run."),
    ]);
    return;
  }
  updateChildren("title", [
    createProgramName(job),
    createStateBadge(job),
    createElement("small", "", job.id),
  ]);
  const { stage } = job;
  const partitionCount = ranges.reduce((sum, range) => sum + range.count, 0);
  updateChildren(
    "figures",
    createDefinitions([
      [stage?.name, stage && `${stage.completed_task_count} / ${stage.task_count}`],
      ["Superstep", job.superstep < 0 ? null : formatCount(job.superstep)],
      ["Checkpoint", job.checkpoint_superstep],
      ["Since submission", formatDuration(Math.max(0, nowMs - job.submit_time_ms))],
      ["Vertices", job.vertex_count ? formatCount(job.vertex_count) : null],
      ["Edges", job.edge_count ? formatCount(job.edge_count) : null],
      ["Partitions", partitionCount ? formatCount(partitionCount) : null],
    ]),
  );
  updateChildren(
    "details",
    createDefinitions([
      ["input", job.input],
      ["output", job.output],
      ...Object.entries({ ...job.parameters, ...job.summary }),
    ]),
  );
  updateChildren(
    "events",
    history.events
      .slice(-MAX_EVENT_COUNT)
      .reverse()
      .map((event) => {
        const [className, text] = describeEvent(event);
        return createElement(
          "li",
          `event ${className}`,
          createElement("small", "", new Date(event.time_ms).toTimeString().slice(0, 8)),
          createElement("span", "", text),
        );
      }),
  );
}
