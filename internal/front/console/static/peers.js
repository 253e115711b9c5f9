// Links to the consoles of other replicas.
import { h } from './dom.js';

/** @typedef {{name: string, url: string}} Replica */

const patienceMS = 2000;

/**
 * It leads to the page that is open. The place tells apart links to one replica.
 * @type {(replica: Replica, place: string) => HTMLElement}
 */
export const replicaLink = ({ name, url }, place) => h('a', { id: `${place}/${name}`, href: `${url}/console/${location.hash}` }, name);

/**
 * The browser must find out for itself: a replica that is cut off hears none of its peers, and one
 * that is dead says nothing. The request has no token.
 * @param {Replica[]} replicas
 * @returns {Promise<Replica[]>} Those that answer, and say that they serve.
 */
export async function serving(replicas) {
  const answers = await Promise.allSettled(replicas.map(({ url }) =>
    fetch(`${url}/console/serving`, { cache: 'no-store', signal: AbortSignal.timeout(patienceMS) })));
  return replicas.filter((_, i) => answers[i].status === 'fulfilled' && answers[i].value.ok);
}
