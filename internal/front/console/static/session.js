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

// The path of the task that a record, a doubt or an incident is about.
export const taskPath = (item) => `/v1/${names.tenant}s/${item[names.tenant]}/${names.task}s/${item[names.id]}`;

export const reviewPath = (tenant, id) => `data/${names.task}s/${encodeURIComponent(tenant)}/${encodeURIComponent(id)}`;

/**
 * Returns {status, body}, and never throws. The status is 0 if no answer came.
 * @param {string} path
 * @param {{method?: string, body?: string, waitS?: number, timeoutMS?: number}} request Its body is JSON text.
 */
export async function ask(path, { method, body, waitS, timeoutMS = patienceMS } = {}) {
  try {
    const response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${sessionStorage.getItem(key)}`, 'Content-Type': 'application/json', ...(waitS >= 0 && { Prefer: `wait=${waitS}` }) },
      body,
      signal: AbortSignal.timeout(timeoutMS),
    });
    return { status: response.status, body: response.status === 204 ? null : await response.json() };
  } catch {
    return { status: 0, body: { detail: 'the replica did not answer' } };
  }
}

// Calls refresh now, and so long after each time that it ends, until the signal aborts.
export async function poll(signal, refresh, everyMS = 1000) {
  while (!signal.aborted) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, everyMS));
  }
}
