// An administrator's rights, in words.

import { name } from "../../ui/name.js";

/** The label and the meaning of each right that is either held or not. */
export const RIGHTS = {
  read: ["Read", "See people, resources and the audit trail."],
  change: ["Change", "Make any change to anybody's access."],
  operate: ["Operate", "Appoint anyone to anything, and run the cluster."],
  provision: [
    "Provision",
    "Keep users and groups through SCIM. Mark the identity provider as outside the directory, or it stops when somebody else deactivates a user.",
  ],
};

export const describe = (rights) => [
  ...Object.entries(RIGHTS).flatMap(([right, [label]]) => (rights[right] ? [label] : [])),
  ...rights.change_under.map((scope) => `Change under ${scope}`),
  ...(rights.own_stores ?? []).map((store) => `Own the store ${store}`),
];

/** Who an administrator is among the identity provider's users. */
export const inDirectory = (who) =>
  who.user ? ["the user ", name(who.user)] : "outside the directory";
