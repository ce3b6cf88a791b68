// Formats numbers and events as text.

const countFormat = new Intl.NumberFormat("en-US");
const dateFormat = new Intl.DateTimeFormat("en-US", { month: "short", day: "numeric" });

export function formatCount(count) {
  return countFormat.format(count);
}

export function formatBytes(bytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) {
    return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
  }
  const seconds = milliseconds / 1000;
  if (seconds < 120) {
    return `${seconds.toFixed(1)} s`;
  }
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatClockTime(timeMs) {
  return new Date(timeMs).toTimeString().slice(0, 8);
}

export function formatDateTime(timeMs) {
  return `${dateFormat.format(timeMs)}, ${formatClockTime(timeMs)}`;
}

/** Formats ascending integers, as in "0–3, 7". */
export function formatRanges(ids) {
  const firstIds = ids.filter((id, index) => ids[index - 1] !== id - 1);
  const lastIds = ids.filter((id, index) => ids[index + 1] !== id + 1);
  return firstIds
    .map((id, index) => (id === lastIds[index] ? id : `${id}–${lastIds[index]}`))
    .join(", ");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns the event's CSS class and its description. */
export function describeEvent(event) {
  switch (event.type) {
    case "state_changed":
      return [
        event.state.toLowerCase(),
        event.state + (event.reason ? `: ${event.reason.split("\n", 1)[0]}` : ""),
      ];
    case "checkpoint_committed":
      return [
        "checkpoint",
        `Checkpoint of superstep ${event.superstep}, ${formatBytes(event.bytes)}`,
      ];
    case "peer_checkpoint_committed":
      return [
        "checkpoint",
        `Peer checkpoint of superstep ${event.superstep}, ${formatBytes(event.bytes)}`,
      ];
    case "worker_lost":
      return [
        "lost",
        `Lost ${event.worker} with ${formatQuantity(event.partitions.length, "partition")}: ${event.cause}`,
      ];
    case "recovery_started":
      return [
        "recomputing",
        `Epoch ${event.epoch}: recomputing ${describeAssignments(event)}, ${describeRedoRange(event)}`,
      ];
    case "recovery_completed":
      return [
        "recovered",
        `Recovered ${formatQuantity(event.recomputed_partitions.length, "partition")}: reload ${formatDuration(event.reload_ms)}, redo ${formatDuration(event.redo_ms)}`,
      ];
    case "partitions_moved":
      return ["normal", `Moved partitions: ${describeAssignments(event)}`];
    case "leader_changed":
      return [
        "leaderless",
        `No leader for ${formatDuration(event.no_leader_ms)}, then ${event.leader} leads`,
      ];
    default:
      return ["normal", event.type];
  }
}

/** Returns the superstep from whose state a recovery starts, or -1 for the input. */
export function getRestoredSuperstep(recovery) {
  return recovery.peer_checkpoint_superstep ?? recovery.checkpoint_superstep ?? -1;
}

export function describeRedoRange(recovery) {
  const first = getRestoredSuperstep(recovery) + 1;
  return first > recovery.target_superstep
    ? "no supersteps"
    : `supersteps ${first} to ${recovery.target_superstep}`;
}

function describeAssignments(event) {
  const lists = Object.values(event.assignments);
  return `${formatQuantity(lists.flat().length, "partition")} on ${formatQuantity(lists.length, "worker")}`;
}
