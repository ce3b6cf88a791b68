// Renders the job list, and the selected job's state, figures, details and events.

import { createBadge, createElement, updateChildren } from "./dom.js";
import {
  describeEvent,
  describeRedoRange,
  formatClockTime,
  formatCount,
  formatDateTime,
  formatDuration,
  formatQuantity,
} from "./format.js";
import { findOpenInterval } from "./job-history.js";

const MAX_CHECKPOINT_EVENT_COUNT = 5;

function createHeading(job) {
  return [
    createElement("strong", "name", job.name ?? (job.program ?? job.action).split(".").at(-1)),
    createBadge(job.state.toLowerCase(), job.state),
  ];
}

function listSchedulingOptions(job) {
  return [
    ...(job.priority ? [`priority ${job.priority}`] : []),
    ...(job.max_workers ? [`at most ${formatQuantity(job.max_workers, "worker")}`] : []),
  ];
}

function createDefinitions(entries) {
  return entries
    .filter(([, value]) => value !== null)
    .map(([term, value]) =>
      createElement("div", "", createElement("dt", "", term), createElement("dd", "", value)),
    );
}

function formatTotalTime(job, nowMs) {
  return formatDuration(Math.max(0, (job.end_time_ms ?? nowMs) - job.submit_time_ms));
}

/** Shows the end of a location, in which the jobs of one cluster differ. */
function createLocation(label, location) {
  const text = location.replace(/^.+\/.+(?=(\/[^/]+){2}$)/, "…");
  return Object.assign(createElement("small", "name", `${label} ${text}`), { title: location });
}

export function renderJobList(jobs, selectedJob, nowMs) {
  const links = jobs.toReversed().map((job) => {
    // A row that changed with every poll would be replaced in the middle of a click.
    const duration = job.end_time_ms ? `, ${formatTotalTime(job, nowMs)}` : "";
    const link = createElement(
      "a",
      "job",
      ...createHeading(job),
      createElement("small", "name", [job.id, ...listSchedulingOptions(job)].join(", ")),
      createElement("small", "name", formatDateTime(job.submit_time_ms) + duration),
      ...(job.input ? [createLocation("from", job.input)] : []),
      createLocation("to", job.output),
    );
    link.href = `#${new URLSearchParams({ job: job.id })}`;
    link.ariaCurrent = job === selectedJob ? "true" : null;
    return link;
  });
  updateChildren("jobs", links.length ? links : [createElement("small", "", "None")]);
}

/** Replaces the job's panels with a message if there is no `job`. */
export function renderMissingJob(job, requestedId) {
  document.body.classList.toggle("no-job", !job);
  const message =
    requestedId === null
      ? "The cluster has no jobs. Submit one with 'lorvik run'."
      : `Not found: the cluster has no job '${requestedId}'.`;
  updateChildren("missing", job ? [] : [createElement("span", "", message)]);
}

/** Marks the panels that depend on `history` as stale or empty, unless `error` is null. */
export function renderHistoryError(error, history) {
  document.body.classList.toggle("stale-history", error !== null);
  document.body.classList.toggle("no-history", error !== null && history.nextIndex === 0);
  document.getElementById("history-error").hidden = error === null;
  const message = `This job's events cannot be read: ${error?.message || "no response"}. Retrying.`;
  updateChildren("history-error", [createElement("span", "", message)]);
}

export function renderJob(job, history, ranges, workers, nowMs) {
  updateChildren("title", [...createHeading(job), createElement("small", "", job.id)]);
  const reason = document.getElementById("reason");
  reason.hidden = !job.reason;
  reason.className = job.state.toLowerCase();
  updateChildren("reason", [
    createElement("div", "", job.reason ?? ""),
    createElement("div", "", job.state === "PAUSED" ? describeRemedy(job, workers) : ""),
  ]);
  const partitionCount = ranges.reduce((sum, range) => sum + range.count, 0);
  const workerCount = workers.filter((worker) => worker.job === job.id).length;
  updateChildren(
    "figures",
    createDefinitions([
      ...listProgress(job, history, nowMs),
      ["Checkpoint", job.checkpoint_superstep],
      [job.end_time_ms === null ? "Since submission" : "Total time", formatTotalTime(job, nowMs)],
      ["Vertices", job.vertex_count ? formatCount(job.vertex_count) : null],
      ["Edges", job.edge_count ? formatCount(job.edge_count) : null],
      ["Partitions", partitionCount ? formatCount(partitionCount) : null],
      ["Priority", job.priority || null],
      ["Workers", job.max_workers && `${workerCount} of at most ${job.max_workers}`],
    ]),
  );
  renderDetails(job);
  renderEvents(history.events);
}

function describeRemedy(job, workers) {
  if (job.is_suspended) {
    return `Resume it with 'lorvik job resume ${job.id}'.`;
  }
  if (["PREEMPTED", "WAITING_FOR_JOB"].includes(job.error_code)) {
    return "The job resumes by itself once it gets workers again.";
  }
  // The coordinator counts draining workers towards min_workers.
  const liveCount = workers.filter((worker) => worker.alive).length;
  const missingCount = Number(job.options.min_workers ?? 1) - liveCount;
  const commands = "Start workers with 'lorvik cluster add-workers' or 'lorvik worker'.";
  if (missingCount > 0) {
    return `The job resumes by itself with ${formatQuantity(missingCount, "more worker")}. ${commands}`;
  }
  return job.lacks_memory
    ? `The job resumes by itself once the workers have enough memory or disk space. ${commands}`
    : "The job resumes by itself once this cause is removed.";
}

function listProgress(job, history, nowMs) {
  const { stage, superstep } = job;
  const { iterations, tolerance } = job.parameters;
  // With a tolerance, `iterations` is only an upper bound.
  const iterationCount =
    tolerance === undefined && /^\d{1,9}$/.test(iterations) ? Number(iterations) : 0;
  const meanMs = history.getMeanSuperstepMs();
  const pause = findOpenInterval(history.pauses);
  const entries = [];
  if (stage) {
    entries.push([stage.name, `${stage.completed_task_count} / ${stage.task_count}`]);
  }
  if (superstep >= 0) {
    const limit =
      iterationCount && job.state !== "COMPLETED" ? ` / ${formatCount(iterationCount)}` : "";
    entries.push(["Superstep", formatCount(superstep) + limit]);
  }
  if (pause) {
    entries.push(["Paused for", formatDuration(nowMs - pause.startMs)]);
  } else if (history.openRecovery) {
    entries.push(["Redo", describeRedoRange(history.openRecovery)]);
  } else if (job.state === "RUNNING" && meanMs) {
    entries.push(["Supersteps/s", (1000 / meanMs).toFixed(2)]);
    if (iterationCount && iterationCount >= superstep) {
      const remainingMs = meanMs * (iterationCount - superstep);
      entries.push([
        "ETA",
        `${formatDuration(remainingMs)}, at ${formatClockTime(nowMs + remainingMs)}`,
      ]);
    } else {
      entries.push(["Active vertices", formatCount(history.supersteps.at(-1).active_vertex_count)]);
    }
  }
  return entries;
}

function renderDetails(job) {
  const groups = {
    Program: job.program ? { class: job.program } : {},
    Locations: { input: job.input, output: job.output },
    Times: {
      submitted: formatDateTime(job.submit_time_ms),
      started: job.start_time_ms && formatDateTime(job.start_time_ms),
      ended: job.end_time_ms && formatDateTime(job.end_time_ms),
    },
    Parameters: job.parameters,
    Options: job.options,
    Summary: job.summary,
  };
  updateChildren(
    "details",
    Object.entries(groups)
      .map(([name, values]) => [name, Object.entries(values)])
      // An object would sort integer ids.
      .concat([["Largest values", job.top.map((row) => [row.id, row.value])]])
      .filter(([, entries]) => entries.length)
      .flatMap(([name, entries]) => [
        createElement("strong", "", name),
        createElement("dl", "", ...createDefinitions(entries)),
      ]),
  );
}

function renderEvents(events) {
  const oldCheckpoints = new Set(
    events
      .filter(({ type }) => type.endsWith("checkpoint_committed"))
      .slice(0, -MAX_CHECKPOINT_EVENT_COUNT),
  );
  const rows = events
    .filter((event) => !oldCheckpoints.has(event))
    .map((event) => {
      const [className, text] = describeEvent(event);
      return createElement(
        "li",
        `event ${className}`,
        createElement("small", "", formatClockTime(event.time_ms)),
        createElement("span", "", text),
      );
    });
  updateChildren("events", rows.reverse());
}
