import { names } from './names.js';

// The token lives as long as the tab, and goes only to the replica that served the page.
const key = `${names.app}-token`;

// Longer than a replica's own wait, so that its refusal arrives first.
const patienceMS = 15000;

export const session = {
  get open() { return sessionStorage.getItem(key) !== null; },
  start(token) { sessionStorage.setItem(key, token); },
  end() { sessionStorage.removeItem(key); },
};

// post is JSON text. Returns {status, body}, and never throws. The status is 0 if no answer came.
export async function ask(path, { post, timeoutMS = patienceMS } = {}) {
  try {
    const response = await fetch(path, {
      method: post ? 'POST' : 'GET',
      headers: { Authorization: `Bearer ${sessionStorage.getItem(key)}`, 'Content-Type': 'application/json' },
      body: post,
      signal: AbortSignal.timeout(timeoutMS),
    });
    return { status: response.status, body: response.status === 204 ? null : await response.json() };
  } catch {
    return { status: 0, body: { detail: 'the replica did not answer' } };
  }
}

// Calls refresh now, and a second after each time that it ends, until the signal aborts.
export async function poll(signal, refresh) {
  while (!signal.aborted) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}
