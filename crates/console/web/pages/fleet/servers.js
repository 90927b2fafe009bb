// From the caches that a node lists to servers. One with private caches has several.

/** Each state's name, the most urgent first. */
export const STATES = {
  lagging: "Lagging",
  refusing: "Refusing",
  loading: "Loading",
  current: "Current",
};

const BY_NUMBER = new Intl.Collator("en", { numeric: true });

/** Each server as the cache of it that is worst off, with server-2 before server-10. */
export function serversOf(caches) {
  const worst = new Map();
  for (const cache of caches) {
    const other = worst.get(cache.name);
    if (!other || urgency(cache) < urgency(other)) worst.set(cache.name, cache);
  }
  return [...worst.values()].sort((one, other) => BY_NUMBER.compare(one.name, other.name));
}

/** Lower is more urgent. */
export const urgency = ({ state }) => Object.keys(STATES).indexOf(state);
