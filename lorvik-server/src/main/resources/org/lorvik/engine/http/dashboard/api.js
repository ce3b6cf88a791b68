// Reads the HTTP API from whichever coordinator leads.

const IDLE_TIMEOUT_MS = 5000;

export class AuthenticationError extends Error {}

/** No coordinator sent a response, or each one that did is not the leader. */
export class NoLeaderError extends Error {}

/** A coordinator's response is an error or no JSON. */
export class ResponseError extends Error {}

export class LeaderClient {
  #token;
  #onAuthenticated;
  #urls = null;
  #leaderUrl = null;

  /** `onAuthenticated` runs once a coordinator has accepted `token`, also without a leader. */
  constructor(token, onAuthenticated) {
    this.#token = token;
    this.#onAuthenticated = onAuthenticated;
  }

  /** Returns the leader's document. After a failure, the next call looks for the leader again. */
  async getDocument(path) {
    try {
      this.#leaderUrl ??= await this.#findLeader();
      return await this.#fetchDocument(this.#leaderUrl, path);
    } catch (error) {
      this.#leaderUrl = null;
      throw error;
    }
  }

  async #findLeader() {
    // The page's own origin may be a tunnel or a proxy, which the cluster file does not name.
    const ownUrl = new URL(".", location.href).href.slice(0, -1);
    if (this.#urls === null) {
      const members = await this.#fetchDocument(ownUrl, "coordinators");
      this.#urls = new Set([ownUrl, ...members.map((member) => member.url)]);
      this.#onAuthenticated();
    }
    return Promise.any(
      [...this.#urls].map((url) => this.#fetchDocument(url, "leader").then(() => url)),
    ).catch((error) => {
      const findCause = (type) => error.errors.find((cause) => cause instanceof type);
      throw (
        findCause(AuthenticationError) ??
        findCause(ResponseError) ??
        error.errors.find((cause) => cause.message) ??
        error.errors[0]
      );
    });
  }

  async #fetchDocument(url, path) {
    const controller = new AbortController();
    let timer;
    // Each chunk restarts the timeout, because a long job's events are a large body.
    const restartTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(() => controller.abort(), IDLE_TIMEOUT_MS);
    };
    restartTimer();
    let response;
    let text;
    try {
      response = await fetch(`${url}/api/v1/${path}`, {
        headers: { Authorization: `Bearer ${this.#token}` },
        signal: controller.signal,
      });
      restartTimer();
      const progressMonitor = new TransformStream({
        transform(chunk, output) {
          restartTimer();
          output.enqueue(chunk);
        },
      });
      text = await new Response(response.body.pipeThrough(progressMonitor)).text();
    } catch (cause) {
      throw new NoLeaderError("", { cause });
    } finally {
      clearTimeout(timer);
    }
    return parseResponse(path, response, text);
  }
}

function parseResponse(path, { ok, status }, text) {
  let body;
  try {
    body = JSON.parse(text);
  } catch {
    throw new ResponseError(`GET ${path} returned status ${status} without JSON`);
  }
  if (ok) {
    return body;
  }
  if (status === 401) {
    throw new AuthenticationError(body.error);
  }
  throw status === 503 && path === "leader"
    ? new NoLeaderError(body.error)
    : new ResponseError(`GET ${path} returned status ${status}: ${body.error}`);
}
