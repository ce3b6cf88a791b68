// Draws one box per worker, with one cell per partition.

import { formatBytes, formatDuration, formatQuantity, getRestoredSuperstep } from "./format.js";

const MAX_LABELED_WORKER_COUNT = 120;
const MAX_CELL_SIZE = 18;
const MAX_HEIGHT = 560;

export function drawPartitionMap(chart, history, ranges, workers) {
  // The partitions of a suspended or preempted job have no worker.
  const assignedRanges = ranges.filter((range) => range.worker);
  if (!assignedRanges.length) {
    chart.startFrame(24, "No partitions");
    chart.drawText("muted", "No partitions are assigned.", 0, 12);
    return;
  }
  const boxes = groupPartitions(history, assignedRanges, workers);
  const maxCellCount = Math.max(1, ...boxes.map((box) => box.cells.length));
  const layout = computeLayout(chart.getWidth(), boxes.length, maxCellCount);
  chart.startFrame(layout.height, describeMap(boxes));
  const recovery = history.openRecovery;
  boxes.forEach((box, index) => {
    const x = (index % layout.columnCount) * (layout.boxWidth + layout.gap);
    const y = Math.floor(index / layout.columnCount) * (layout.boxHeight + layout.gap);
    drawBox(chart, box, x, y, layout, recovery);
    chart.addTooltip(x, y, layout.boxWidth, layout.boxHeight, () => describeBox(box));
  });
}

function groupPartitions(history, ranges, workers) {
  const boxes = new Map();
  const getBox = (id) => boxes.get(id) ?? boxes.set(id, { id, cells: [] }).get(id);
  for (const range of ranges) {
    const { cells } = getBox(range.worker);
    for (let id = range.first; id < range.first + range.count; id++) {
      cells.push({
        state: history.partitionStates.get(id) ?? "normal",
        superstep: range.completed_superstep,
      });
    }
  }
  // The workers' current state says nothing about a job that has ended.
  const liveWorkers = history.hasEnded ? [] : workers.filter((worker) => worker.alive);
  for (const worker of liveWorkers) {
    if (worker.job === history.jobId || boxes.has(worker.id)) {
      getBox(worker.id).worker = worker;
    }
  }
  const liveIds = new Set(liveWorkers.map((worker) => worker.id));
  for (const [id, partitions] of history.lostPartitions) {
    if (liveIds.has(id)) {
      continue;
    }
    const box = getBox(id);
    box.isLost = box.cells.every((cell) => ["lost", "unrecovered"].includes(cell.state));
    if (box.isLost && !box.cells.length) {
      box.cells = partitions.map(() => ({ state: "reassigned" }));
    }
  }
  return [...boxes.values()].sort(
    (left, right) => left.id.length - right.id.length || (left.id < right.id ? -1 : 1),
  );
}

/** Chooses the largest cells with which the map fits into MAX_HEIGHT. */
function computeLayout(width, boxCount, cellCount) {
  const isLabeled = boxCount <= MAX_LABELED_WORKER_COUNT;
  const [gap, padding, labelHeight] = isLabeled ? [6, 6, 18] : [2, 1, 0];
  const maxColumnCount = Math.max(
    1,
    Math.floor(width / (isLabeled ? 88 : Math.sqrt((width * MAX_HEIGHT) / boxCount))),
  );
  const rowCount = Math.ceil(boxCount / maxColumnCount);
  const columnCount = Math.ceil(boxCount / rowCount);
  const boxWidth = Math.floor((width + gap) / columnCount) - gap;
  for (let cellSize = MAX_CELL_SIZE; ; cellSize--) {
    const cellsPerRow = Math.max(1, Math.floor((boxWidth - 2 * padding + 1) / cellSize));
    const boxHeight = Math.ceil(cellCount / cellsPerRow) * cellSize + 2 * padding + labelHeight;
    const height = rowCount * (boxHeight + gap) - gap;
    if (cellSize === 1 || (height <= MAX_HEIGHT && (boxHeight <= 2 * boxWidth || cellSize <= 4))) {
      return {
        gap,
        padding,
        labelHeight,
        columnCount,
        boxWidth,
        boxHeight,
        cellSize,
        cellsPerRow,
        height,
      };
    }
  }
}

function drawBox(chart, box, x, y, layout, recovery) {
  const { padding, labelHeight, boxWidth, cellSize, cellsPerRow } = layout;
  // Small cells are hard to find, so a small box takes the color of its recomputing cells.
  const isRecomputing = !labelHeight && box.cells.some((cell) => cell.state === "recomputing");
  const [color, opacity] = box.isLost
    ? ["lost", labelHeight ? 0.14 : 0.6]
    : isRecomputing
      ? ["recomputing", 0.7]
      : ["page", 1];
  chart.fillRectangle(color, x, y, boxWidth, layout.boxHeight, opacity);
  if (labelHeight) {
    const status = box.isLost ? "lost" : box.worker?.draining ? "drain" : `${box.cells.length}`;
    const maxLength = Math.floor((boxWidth - 2 * padding) / 7) - status.length;
    const name = box.id.length > maxLength ? `${box.id.slice(0, maxLength - 1)}…` : box.id;
    chart.drawText(box.isLost ? "lost" : "text", name, x + padding, y + padding + 7);
    chart.drawText(
      box.isLost ? "lost" : "muted",
      status,
      x + boxWidth - padding,
      y + padding + 7,
      "right",
    );
  }
  const size = cellSize - (cellSize > 9 ? 2 : cellSize > 2 ? 1 : 0);
  box.cells.forEach(({ state, superstep }, index) => {
    const cellX = x + padding + (index % cellsPerRow) * cellSize;
    const cellY = y + padding + labelHeight + Math.floor(index / cellsPerRow) * cellSize;
    if (state === "reassigned") {
      chart.fillRectangle("lost", cellX, cellY, size, size, 0.35);
    } else if (state === "recomputing" && recovery) {
      const filledHeight = size * computeRedoFraction(recovery, superstep);
      chart.fillRectangle(state, cellX, cellY, size, size, 0.45);
      chart.fillRectangle(state, cellX, cellY + size - filledHeight, size, filledHeight);
    } else {
      chart.fillRectangle(state, cellX, cellY, size, size);
    }
  });
}

function computeRedoFraction(recovery, superstep) {
  const checkpoint = getRestoredSuperstep(recovery);
  return Math.max(
    0,
    Math.min(1, (superstep - checkpoint) / Math.max(1, recovery.target_superstep - checkpoint)),
  );
}

function describeCells(cells) {
  const counts = {
    normal: 0,
    lost: 0,
    recomputing: 0,
    recovered: 0,
    moved: 0,
    unrecovered: 0,
    reassigned: 0,
  };
  for (const cell of cells) {
    counts[cell.state]++;
  }
  return Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([state, count]) => `${count} ${state === "normal" ? "never lost" : state}`)
    .join(", ");
}

function describeMap(boxes) {
  return `${formatQuantity(boxes.length, "worker")}; partitions: ${describeCells(boxes.flatMap((box) => box.cells))}`;
}

function describeBox({ id, cells, worker }) {
  const lines = [id, `Partitions: ${describeCells(cells) || "none"}`];
  if (worker) {
    const { metrics } = worker;
    lines.push(
      `${worker.host}, pid ${worker.pid}`,
      `Memory ${formatBytes(metrics.native_memory_bytes)}, on disk ${formatBytes(metrics.spilled_bytes)}, log ${formatBytes(metrics.log_bytes)}`,
      `Busy for ${formatDuration(metrics.compute_ms)} in its last superstep`,
    );
  }
  return lines.join("\n");
}
