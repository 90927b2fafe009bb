// The display names that the identity provider has sent.

import { post } from "./api.js";
import { me } from "./session.js";

/** The subjects that are being drawn now share one request. */
let batch;

/** Resolves to nothing if the subject has none, or it cannot be had: the subject is shown anyway. */
export async function displayName(subject) {
  if (!me.rights.read) return;
  batch ??= { subjects: new Set(), found: Promise.resolve().then(lookUp) };
  batch.subjects.add(subject);
  return (await batch.found).get(subject);
}

async function lookUp() {
  const subjects = [...batch.subjects];
  batch = undefined;
  const people = await post("people", { subjects }).catch(() => []);
  return new Map(people.map((it) => [it.subject, it.display_name]));
}

/** The people whose display name holds some text. */
export const peopleCalled = async (contains) => (contains ? post("people", { contains }) : []);
