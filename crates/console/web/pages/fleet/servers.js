// From the caches that a node lists to servers. A server has several if its workers keep private
// ones, or if one died without a word: a node lists that as refusing for ten more minutes.

/** Each state's name, the most urgent first. */
export const STATES = {
  lagging: "Lagging",
  refusing: "Refusing",
  current: "Current",
};

/** The first of these that any of a server's caches is in counts as the server's. */
const PRECEDENCE = ["lagging", "current", "refusing"];

const BY_NUMBER = new Intl.Collator("en", { numeric: true });

/** Puts server-2 before server-10. */
export const byName = (one, other) => BY_NUMBER.compare(one.name, other.name);

/** One cache for each server. */
export function serversOf(caches) {
  const rank = ({ state }) => PRECEDENCE.indexOf(state);
  const servers = new Map();
  for (const cache of caches) {
    const other = servers.get(cache.name);
    if (!other || rank(cache) < rank(other)) servers.set(cache.name, cache);
  }
  return [...servers.values()].sort(byName);
}

/** Lower is more urgent. */
export const urgency = ({ state }) => Object.keys(STATES).indexOf(state);
