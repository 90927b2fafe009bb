// Tuples as they were written, with each end leading to where its other tuples are.

import { link } from "../route.js";
import { isConfined } from "../session.js";
import { h } from "./dom.js";
import { time } from "./format.js";
import { action, name } from "./name.js";

/** Objects are subjects: `user:ana` is `ana`, and `patient:17` is `patient/17`. */
export const subjectOf = (object) =>
  object.match(/^user:([^/]*)$/)?.[1] ?? object.replace(":", "/");

/** The other way round. */
export const objectOf = (type, subject) =>
  `${type}:${subject.startsWith(`${type}/`) ? subject.slice(type.length + 1) : subject}`;

/** A user leads to the person. Anything else has a page only within its store, if that is known. */
export function endLink(store, end) {
  const [, type, id, userset] = end.match(/^([^:]*):([^#]*)(#.*)?$/s) ?? [];
  const href =
    type === "user" && !userset
      ? !isConfined() && link("subject", { name: subjectOf(end) })
      : store && link("store", { store, object: `${type}:${id}` });
  return id && id !== "*" && href ? h("a", { href }, name(end)) : name(end);
}

export const tuple = (store, { user, relation, object, condition, expires_at: expiry }) => [
  [endLink(store, user), " ", action(relation), " ", endLink(store, object)],
  condition && [" if ", name(condition.name)],
  expiry && [" until ", time(expiry)],
];

/** A proof, or a block and the way to it. */
export const tuples = (store, all) =>
  h(
    "ul.lines",
    all.map((it) => h("li", tuple(store, it))),
  );

/** `patient:17#treats` in words. */
export function relationOn(store, userset) {
  const [object, relation] = userset.split("#");
  return [action(relation), " on ", endLink(store, object)];
}
