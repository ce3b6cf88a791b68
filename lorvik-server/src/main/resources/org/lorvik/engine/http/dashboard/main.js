// Polls the cluster and renders the selected job.

import { AuthenticationError, LeaderClient, NoLeaderError, ResponseError } from "./api.js";
import { Chart } from "./chart.js";
import { renderCluster, renderConnection } from "./cluster-panels.js";
import { JobHistory, TERMINAL_STATES } from "./job-history.js";
import { renderHistoryError, renderJob, renderJobList, renderMissingJob } from "./job-panels.js";
import { drawPartitionMap } from "./partition-map.js";
import { renderBreakdown, renderFaults } from "./time-panels.js";
import { drawTimeline } from "./timeline.js";

const MIN_POLL_DELAY_MS = 400;
const MAX_POLL_DELAY_MS = 2000;

const timeline = new Chart("timeline");
const partitionMap = new Chart("map");
let client = createClient();
let jobHistory = new JobHistory(null);
let ranges = [];
let refreshTimeMs = null;
let endDelay = () => {};

function getFragmentValue(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** Removes the token from the address bar. Once accepted, it is stored for this page's tabs. */
function createClient() {
  const token = getFragmentValue("token");
  const storageKey = `token:${location.pathname}`;
  if (token === null) {
    return new LeaderClient(localStorage.getItem(storageKey), () => {});
  }
  const job = getFragmentValue("job");
  history.replaceState(
    null,
    "",
    job === null ? location.pathname : `#${new URLSearchParams({ job })}`,
  );
  const encodedToken = encodeURIComponent(token);
  return new LeaderClient(encodedToken, () => localStorage.setItem(storageKey, encodedToken));
}

function findDefaultJob(jobs) {
  return (
    jobs.find(({ state }) => ![...TERMINAL_STATES, "QUEUED", "PAUSED"].includes(state)) ??
    jobs.find(({ state }) => !TERMINAL_STATES.includes(state)) ??
    jobs.at(-1)
  );
}

function describeFailure(error) {
  const remedy = "a link that 'lorvik cluster dashboard' prints";
  if (error instanceof AuthenticationError) {
    return `The token is missing or wrong. Open ${remedy}.`;
  }
  if (!(error instanceof NoLeaderError)) {
    const subject = error instanceof ResponseError ? "" : "The page cannot show the data: ";
    return `${subject}${error.message}. Retrying.`;
  }
  if (error.message) {
    return `No leader answers: ${error.message}. Retrying.`;
  }
  // A new secret also changes the certificate, which a script cannot tell from an outage.
  const tlsAdvice = ` If the secret has changed, the token and the certificate are wrong: open ${remedy}.`;
  return `No leader answers. Retrying.${location.protocol === "https:" ? tlsAdvice : ""}`;
}

async function refreshPage() {
  const [cluster, jobs] = await Promise.all([
    client.getDocument("cluster"),
    client.getDocument("jobs"),
  ]);
  const requestedId = getFragmentValue("job");
  const job =
    requestedId === null ? findDefaultJob(jobs) : jobs.find(({ id }) => id === requestedId);
  if (job?.id !== jobHistory.jobId) {
    jobHistory = new JobHistory(job?.id);
    ranges = [];
  }
  let historyError = null;
  if (job && !jobHistory.hasEnded) {
    const path = `jobs/${encodeURIComponent(job.id)}`;
    // Events are read first, so that the ranges of a job that has ended are final.
    const page = await client
      .getDocument(`${path}/events?from=${jobHistory.nextIndex}`)
      .catch((error) => {
        // Only this request reads storage. The next one fails too if the cause is the leader.
        historyError = error;
      });
    ranges = await client.getDocument(`${path}/partition_ranges`);
    if (page) {
      jobHistory.addPage(page);
    }
  }
  const nowMs = jobHistory.hasEnded
    ? jobHistory.endMs
    : Math.max(jobHistory.endMs, cluster.time_ms);
  const startMs = performance.now();
  renderCluster(cluster, job);
  renderJobList(jobs, job, cluster.time_ms);
  renderMissingJob(job, requestedId);
  renderHistoryError(historyError, jobHistory);
  if (job) {
    renderJob(job, jobHistory, ranges, cluster.workers, nowMs);
    renderBreakdown(job);
    renderFaults(jobHistory, nowMs);
    drawTimeline(timeline, jobHistory, nowMs);
    drawPartitionMap(partitionMap, jobHistory, ranges, cluster.workers);
  }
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
      refreshTimeMs = Date.now();
      renderConnection("", 0);
    }
  } catch (error) {
    console.warn(error);
    renderConnection(describeFailure(error), refreshTimeMs && Date.now() - refreshTimeMs);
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
