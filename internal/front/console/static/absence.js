// What a page says in place of what the replica would not show.
import { h } from './dom.js';
import { names } from './names.js';
import { replicaLink } from './peers.js';
import { capital } from './words.js';

/**
 * @param {{status: number, body: {detail: string, url?: string}}} answer
 * @returns {HTMLElement}
 */
export function absence({ status, body: { detail, url } }) {
  const note = (/** @type {unknown[]} */ ...words) => h('p', { class: 'note warn' }, words);
  if (status === 403) {
    return note(`Seeing this takes a token with the reading role at that ${names.tenant}. `,
      `The ${names.resolver} role alone opens ${names.aTask} by its id, if that can be or has been acted on.`);
  }
  if (status === 0 || status === 429 || status >= 500) return note('This replica cannot say just now. The page keeps asking.');
  return note(`${capital(detail)}. `, url && replicaLink({ url, name: 'Open this page there' }, 'elsewhere'));
}
