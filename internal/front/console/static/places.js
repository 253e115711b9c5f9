// A card that moved by itself would be clicked by mistake. So an item keeps its place once it is
// settled, until the page is opened again.

/**
 * Returns what takes each new list, and gives all the items so far, with the new ones last.
 * @template T
 * @param {(item: T) => string} keyOf
 * @returns {(items: T[]) => {item: T, settled: boolean}[]}
 */
export function keepPlaces(keyOf) {
  /** @type {Map<string, T>} */
  const seen = new Map();
  return (items) => {
    const open = new Set(items.map(keyOf));
    for (const item of items) seen.set(keyOf(item), item);
    return [...seen].map(([key, item]) => ({ item, settled: !open.has(key) }));
  };
}

/**
 * Returns the places up to the last of the first so many that are not settled.
 * @template {{settled: boolean}} P
 * @param {P[]} places
 * @param {number} most
 */
export function firstOpen(places, most) {
  const beyond = places.filter(({ settled }) => !settled)[most];
  return beyond ? places.slice(0, places.indexOf(beyond)) : places;
}
