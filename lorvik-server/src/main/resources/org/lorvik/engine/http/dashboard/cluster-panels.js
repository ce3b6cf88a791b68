// Renders the connection's warning and the cluster's current state.

import { createBadge, createElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity } from "./format.js";

const MAX_METER_COUNT = 5;
const STRAGGLER_FACTOR = 1.5;

/** Shows `problem` unless it is empty. `dataAgeMs` is null if the page has no data. */
export function renderConnection(problem, dataAgeMs) {
  document.body.classList.toggle("stale", Boolean(problem));
  document.getElementById("connection").hidden = !problem;
  const age = problem && dataAgeMs !== null ? `The data is ${formatDuration(dataAgeMs)} old. ` : "";
  updateChildren("connection", [
    createElement("strong", "", age),
    Object.assign(createElement("span", "", problem), { role: "alert" }),
  ]);
}

export function renderCluster({ coordinators, workers }, selectedJob) {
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
  // The supersteps of concurrent jobs are not comparable.
  const owners = liveWorkers.filter((worker) => worker.partitions.length);
  const jobId = (owners.find((worker) => worker.job === selectedJob?.id) ?? owners[0])?.job;
  renderStragglers(owners.filter((worker) => worker.job === jobId));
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
  const getSpilledBytes = (worker) => worker.metrics.spilled_bytes;
  const maxSpilledBytes = Math.max(1, ...liveWorkers.map(getSpilledBytes));
  const spillWaitMs = sumValues((worker) => worker.metrics.spill_wait_ms);
  renderMeters(
    "spill",
    `${formatBytes(sumValues(getSpilledBytes))} beyond the memory; threads have waited ${formatDuration(spillWaitMs)}`,
    liveWorkers.map((worker) => ({
      name: worker.id,
      fraction: getSpilledBytes(worker) / maxSpilledBytes,
      text: formatBytes(getSpilledBytes(worker)),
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
