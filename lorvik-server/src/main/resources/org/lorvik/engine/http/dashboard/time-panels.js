// Renders where a job's time went, and what each fault cost.

import { createElement, updateChildren } from "./dom.js";
import { formatClockTime, formatDuration, formatRanges } from "./format.js";

/** The categories of the time between the load and the output. */
const RUNNING_CATEGORIES = [
  "supersteps",
  "checkpoints",
  "recovery",
  "moves",
  "paused",
  "no_leader",
];

function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

export function renderBreakdown({ time_breakdown_ms: breakdown }) {
  const entries = Object.entries(breakdown).filter(([, durationMs]) => durationMs > 0);
  const segments = entries.map(([category, durationMs]) => {
    const segment = createElement("div", `fill time-${category}`);
    segment.style.flexGrow = durationMs;
    segment.title = category;
    return segment;
  });
  const labels = entries.map(([category, durationMs]) =>
    createElement(
      "li",
      `time-${category}`,
      `${category.replace("_", " ")} ${formatDuration(durationMs)}`,
    ),
  );
  const goodput =
    breakdown.supersteps / sumValues(RUNNING_CATEGORIES.map((name) => breakdown[name]));
  updateChildren("breakdown", [
    createElement("div", "track", ...segments),
    createElement("ul", "legend", ...labels),
    createElement("strong", "", goodput > 0 ? `Goodput ${(100 * goodput).toFixed(1)}%` : ""),
  ]);
}

export function renderFaults(history, nowMs) {
  const rows = history.faults.toReversed().map((fault) => {
    const workers = fault.losses.map((loss) => loss.worker).join(", ");
    return createElement(
      "li",
      "fault",
      createElement(
        "div",
        "event lost",
        createElement("small", "", formatClockTime(fault.startMs)),
        createElement("strong", "", workers ? `Lost ${workers}` : "Recovery"),
        createElement("span", "", describeCost(fault, history, nowMs)),
      ),
      ...fault.recoveries.map((recovery) =>
        createElement("small", "assignments", describeRedo(recovery)),
      ),
    );
  });
  updateChildren("faults", rows);
  document.getElementById("faults").parentElement.hidden = !rows.length;
}

/** Returns the part of the time from `startMs` to `endMs` that any of `intervals` covers. */
function measureCoverageMs(intervals, startMs, endMs) {
  let coveredMs = 0;
  let cursorMs = startMs;
  for (const interval of intervals.toSorted((left, right) => left.startMs - right.startMs)) {
    const intervalEndMs = Math.min(interval.endMs ?? endMs, endMs);
    coveredMs += Math.max(0, intervalEndMs - Math.max(interval.startMs, cursorMs));
    cursorMs = Math.max(cursorMs, intervalEndMs);
  }
  return coveredMs;
}

function formatParts(durationsByName) {
  return Object.entries(durationsByName)
    .filter(([, durationMs]) => durationMs > 0)
    .map(([name, durationMs]) => `${name} ${formatDuration(durationMs)}`)
    .join(", ");
}

function describeCost(fault, { pauses, outages }, nowMs) {
  const endMs = fault.endMs ?? nowMs;
  const measureMs = (intervals) => measureCoverageMs(intervals, fault.startMs, endMs);
  const suspensions = pauses.filter((pause) => pause.isSuspension);
  const suspendedMs = measureMs(suspensions);
  const excludedMs = measureMs([...suspensions, ...outages]);
  const costMs = Math.max(0, endMs - fault.startMs - fault.usefulMs - excludedMs);
  const parts = {
    paused: measureMs([...pauses, ...outages]) - excludedMs,
    reload: sumValues(fault.completions.map((event) => event.reload_ms)),
    redo: sumValues(fault.completions.map((event) => event.redo_ms)),
  };
  const remainderMs = fault.completions.length ? costMs - sumValues(Object.values(parts)) : 0;
  parts["detection and other"] = remainderMs;
  // The redo can include the interrupted superstep, which is not part of the cost.
  const deductionText =
    remainderMs < 0 ? `, less ${formatDuration(-remainderMs)} of normal superstep time` : "";
  const partsText = formatParts(parts);
  const excludedText = formatParts({
    suspended: suspendedMs,
    "no leader": excludedMs - suspendedMs,
  });
  return `Cost ${formatDuration(costMs)}${fault.endMs ? "" : " so far"}${partsText && `: ${partsText}`}${deductionText}${excludedText && `. Not counted: ${excludedText}`}`;
}

function describeRedo({ epoch, assignments }) {
  const lists = Object.entries(assignments).map(
    ([worker, partitions]) => `${worker} (${formatRanges(partitions)})`,
  );
  return lists.length ? `Epoch ${epoch}, redo on ${lists.join(", ")}` : "";
}
