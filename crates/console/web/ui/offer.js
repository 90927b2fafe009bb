// The dialog that every change starts in: its fields, a preview that follows them, and a reason.

import { get } from "../api.js";
import { refresh } from "../route.js";
import { me, ownsStores } from "../session.js";
import { dryRun } from "../write.js";
import { ask } from "./dialog.js";
import { fill, h } from "./dom.js";
import { afterTyping, reasonField, valuesOf } from "./form.js";
import { notice } from "./layout.js";
import { name } from "./name.js";
import { change } from "./progress.js";
import { receipt } from "./receipt.js";

/**
 * `requestOf(values)` gives the request without its id and reason. `foresee(values)` may resolve to
 * more for the preview than a dry run tells.
 */
export function offer({ foresee, ...question }, requestOf) {
  const preview = h("section.preview.stack", { "aria-label": "Preview", "aria-live": "polite" });
  const inputs = h("div.stack", question.fields);
  const confirmed = async ({ reason, ...values }) => {
    await change(question.title, { reason, ...requestOf(values) });
    refresh();
  };
  const form = ask({ ...question, fields: [inputs, reasonField(), preview] }, confirmed);
  const say = (...content) => fill(preview, h("h3", "Preview"), content);
  let edits = 0;
  const update = afterTyping(async () => {
    if (inputs.querySelector(":invalid")) return say(h("p.muted", "Fill in the fields to see it."));
    const [values, edit] = [valuesOf(form), edits];
    const parts = [
      ...[...inputs.querySelectorAll("[data-kind]")].map((it) =>
        unfamiliar(it.dataset.kind, it.value),
      ),
      foresee?.(values),
      tried(requestOf(values)),
    ];
    const content = await Promise.all(parts.map((part) => Promise.resolve(part).catch(refusal)));
    if (edit === edits) say(content);
  });
  const edited = () => {
    edits += 1;
    say(h("p.muted", "Loading…"));
    update({ target: form });
  };
  inputs.addEventListener("input", edited);
  edited();
}

/** A change may name anything, so a misspelling would succeed. */
export async function unfamiliar(kind, value) {
  if (!me.rights.read) return;
  const { names } = await get("names", { kind, prefix: value, limit: 1 });
  const isKnown = names[0] === value || (await isInUse(kind, value));
  return !isKnown && notice("info", [name(value), " is a new name"], "Check the spelling.");
}

/** A search may put another spelling first, and does not find a group that only tuples name. */
async function isInUse(kind, value) {
  if (kind === "action" || kind === "role") return false;
  const profile = await get("profile", { kind: kind === "group" ? "subject" : kind, name: value });
  const { above, below, grants, tuples } = profile;
  if (kind === "group") return below.total > 0 || (value.startsWith("group/") && tuples.total > 0);
  return [above, below, grants, tuples].some((sample) => sample.total > 0);
}

/** A change of rights has no dry run. */
async function tried(request) {
  if (request.changes && !me.rights.read && !ownsStores())
    return h("p.muted", "A preview needs the right to read.");
  return request.changes && receipt(await dryRun(request), request.changes);
}

const refusal = (error) => notice("warn", error.title ?? "No preview", error.message);
