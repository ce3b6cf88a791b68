// Polls the cluster and renders the selected job.

import { AuthenticationError, LeaderClient } from "./api.js";
import { Chart } from "./chart.js";
import { JobHistory } from "./job-history.js";
import { renderCluster, renderConnection, renderJob, renderJobList } from "./panels.js";
import { drawPartitionMap } from "./partition-map.js";
import { drawTimeline } from "./timeline.js";

const MIN_POLL_DELAY_MS = 400;
const MAX_POLL_DELAY_MS = 2000;
const TERMINAL_STATES = ["COMPLETED", "FAILED", "CANCELLED"];

const timeline = new Chart("timeline");
const partitionMap = new Chart("map");
let client = createClient();
let jobHistory = new JobHistory(null);
let ranges = [];
let endDelay = () => {};

function getFragmentValue(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** Moves the token from the address bar to this tab's storage. */
function createClient() {
  const token = getFragmentValue("token");
  if (token !== null) {
    sessionStorage.setItem("token", encodeURIComponent(token));
    history.replaceState(null, "", location.pathname);
  }
  return new LeaderClient(sessionStorage.getItem("token"));
}

async function refreshPage() {
  const [cluster, jobs] = await Promise.all([
    client.getDocument("cluster"),
    client.getDocument("jobs"),
  ]);
  const job =
    jobs.find(({ id }) => id === getFragmentValue("job")) ??
    jobs.find(({ state }) => ![...TERMINAL_STATES, "QUEUED", "PAUSED"].includes(state)) ??
    jobs.find(({ state }) => !TERMINAL_STATES.includes(state)) ??
    jobs.at(-1);
  if (job?.id !== jobHistory.jobId) {
    jobHistory = new JobHistory(job?.id);
    ranges = [];
  }
  if (job && !jobHistory.hasEnded) {
    const path = `jobs/${encodeURIComponent(job.id)}`;
    // Events are read first, so that the ranges of a job that has ended are final.
    const page = await client.getDocument(`${path}/events?from=${jobHistory.nextIndex}`);
    ranges = await client.getDocument(`${path}/partition_ranges`);
    jobHistory.addPage(page);
  }
  const nowMs = jobHistory.hasEnded
    ? jobHistory.endMs
    : Math.max(jobHistory.endMs, cluster.time_ms);
  const startMs = performance.now();
  renderCluster(cluster);
  renderJobList(jobs, job);
  renderJob(job, jobHistory, ranges, nowMs);
  drawTimeline(timeline, jobHistory, nowMs);
  drawPartitionMap(partitionMap, jobHistory, ranges, cluster.workers);
  performance.clearMeasures("render");
  performance.measure("render", { start: startMs });
}

addEventListener("hashchange", () => {
  if (getFragmentValue("token") !== null) {
    client = createClient();
  }
  endDelay();
});
addEventListener("resize", () => endDelay());

while (true) {
  const startMs = performance.now();
  try {
    if (!document.hidden) {
      await refreshPage();
      renderConnection("");
    }
  } catch (error) {
    renderConnection(
      error instanceof AuthenticationError
        ? "The token is missing or wrong. Open the link that 'lorvik cluster dashboard' prints."
        : `No leader answers, so this page may be out of date. Retrying. (${error.message})`,
    );
  }
  // A slow leader or browser gets proportionally longer pauses.
  const delayMs = Math.min(
    MAX_POLL_DELAY_MS,
    Math.max(MIN_POLL_DELAY_MS, 3 * (performance.now() - startMs)),
  );
  await new Promise((resolve) => {
    endDelay = resolve;
    setTimeout(resolve, delayMs);
  });
}
