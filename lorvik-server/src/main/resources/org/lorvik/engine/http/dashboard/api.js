// Reads the HTTP API from whichever coordinator leads.

const IDLE_TIMEOUT_MS = 5000;

export class AuthenticationError extends Error {}

export class LeaderClient {
  #token;
  #urls = null;
  #leaderUrl = null;

  constructor(token) {
    this.#token = token;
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
    this.#urls ??= new Set([
      ownUrl,
      ...(await this.#fetchDocument(ownUrl, "coordinators")).map((member) => member.url),
    ]);
    return Promise.any(
      [...this.#urls].map((url) => this.#fetchDocument(url, "leader").then(() => url)),
    ).catch((error) => {
      throw error.errors.find((cause) => cause instanceof AuthenticationError) ?? error;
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
    try {
      const response = await fetch(`${url}/api/v1/${path}`, {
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
      const body = await new Response(response.body.pipeThrough(progressMonitor)).json();
      if (!response.ok) {
        throw new (response.status === 401 ? AuthenticationError : Error)(body.error);
      }
      return body;
    } finally {
      clearTimeout(timer);
    }
  }
}
