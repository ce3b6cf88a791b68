// Draws supersteps, checkpoints, lost workers, recoveries, pauses and outages against time.

import {
  describeEvent,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
} from "./format.js";

const HEIGHT = 150;
const LEFT = 58;
const TOP = 14;
const BOTTOM = HEIGHT - 20;
const MARKER_COLORS = {
  checkpoint_committed: "checkpoint",
  peer_checkpoint_committed: "checkpoint",
  worker_lost: "lost",
};

export function drawTimeline(chart, history, nowMs) {
  const { supersteps, pauses, startMs } = history;
  const pauseText = pauses.length ? `, ${formatQuantity(pauses.length, "pause")}` : "";
  chart.startFrame(
    supersteps.length ? HEIGHT : 24,
    formatQuantity(supersteps.length, "superstep") + pauseText,
  );
  if (!supersteps.length) {
    chart.drawText("muted", "No superstep has completed.", 0, 12);
    return;
  }
  const width = chart.getWidth() - LEFT - 6;
  const spanMs = Math.max(1, nowMs - startMs);
  const getX = (timeMs) => LEFT + (Math.max(0, timeMs - startMs) / spanMs) * width;
  const bars = selectBars(supersteps, getX);
  const maxMs = computeAxisLimit(bars.map((bar) => bar.duration_ms));
  for (const fraction of [0, 0.5, 1]) {
    const y = BOTTOM - fraction * (BOTTOM - TOP);
    chart.fillRectangle("border", LEFT, y, width, 1);
    chart.drawText("muted", formatDuration(fraction * maxMs), LEFT - 8, y, "right");
  }
  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
    const alignment = { 0: "left", 1: "right" }[fraction] ?? "center";
    chart.drawText(
      "muted",
      formatDuration(fraction * spanMs),
      LEFT + fraction * width,
      HEIGHT - 7,
      alignment,
    );
  }
  const drawBand = (interval, color, text) => {
    const x = getX(interval.startMs);
    const bandWidth = getX(interval.endMs ?? nowMs) - x;
    chart.fillRectangle("page", x, TOP, bandWidth, BOTTOM - TOP);
    chart.fillRectangle(color, x, TOP, bandWidth, BOTTOM - TOP, 0.5);
    chart.addTooltip(x, TOP, bandWidth, BOTTOM - TOP, () => text);
  };
  for (const fault of history.faults) {
    drawBand(
      fault,
      "recomputing",
      [...fault.losses, ...fault.recoveries].map((event) => describeEvent(event)[1]).join("\n"),
    );
  }
  for (const outage of history.outages) {
    drawBand(outage, "leaderless", describeEvent(outage.event)[1]);
  }
  for (const pause of pauses) {
    drawBand(
      pause,
      "muted",
      `Paused for ${formatDuration((pause.endMs ?? nowMs) - pause.startMs)}: ${pause.reason}`,
    );
  }
  for (const bar of bars) {
    const x = getX(bar.time_ms - bar.duration_ms);
    const barWidth = Math.max(1, getX(bar.time_ms) - x);
    const height = Math.max(1, Math.min(1, bar.duration_ms / maxMs) * (BOTTOM - TOP));
    chart.fillRectangle(
      "normal",
      x,
      BOTTOM - height,
      barWidth > 3 ? barWidth - 1 : barWidth,
      height,
    );
    chart.addTooltip(x, TOP, barWidth, BOTTOM - TOP, () => describeSuperstep(bar));
  }

  for (const [type, color] of Object.entries(MARKER_COLORS)) {
    for (const event of history.events.filter((event) => event.type === type)) {
      const x = Math.round(getX(event.time_ms));
      chart.fillRectangle(color, x - 4, 2, 8, 8);
      chart.fillRectangle(color, x - 1, 10, 2, color === "lost" ? BOTTOM - 10 : 8);
      chart.addTooltip(x - 5, 0, 10, TOP + 4, () => describeEvent(event)[1]);
    }
  }
}

/** Keeps the slowest superstep that ends in each pixel column. */
function selectBars(supersteps, getX) {
  const barsByColumn = new Map();
  for (const superstep of supersteps) {
    const column = Math.floor(getX(superstep.time_ms));
    if (superstep.duration_ms > (barsByColumn.get(column)?.duration_ms ?? -1)) {
      barsByColumn.set(column, superstep);
    }
  }
  return [...barsByColumn.values()];
}

/** Clips outliers, such as a superstep that waited for a move. */
function computeAxisLimit(durations) {
  const sorted = durations.toSorted((left, right) => left - right);
  const limit = Math.max(
    1,
    Math.min(1.1 * sorted.at(-1), 2 * sorted[Math.floor(0.9 * sorted.length)]),
  );
  const step = 10 ** Math.floor(Math.log10(limit));
  return Math.ceil(limit / step) * step;
}

function describeSuperstep(event) {
  return [
    `Superstep ${event.superstep}: ${formatDuration(event.duration_ms)}`,
    `${formatCount(event.active_vertex_count)} active vertices`,
    `${formatBytes(event.network_bytes)} sent, ${formatBytes(event.log_bytes)} logged`,
  ].join("\n");
}
