// The changes that a profile offers. Each asks for a reason, and is then followed until in force.

import { refresh } from "../../route.js";
import { ask } from "../../ui/dialog.js";
import { field, nameField, reasonField } from "../../ui/form.js";
import { instant } from "../../ui/format.js";
import { name } from "../../ui/name.js";
import { change } from "../../ui/progress.js";

/** Grants something to the subject `own`, or on the resource `own`. */
export function grant(kind, own) {
  const required = (label, kind) => nameField(label, kind, { name: kind, required: true });
  const fields = [
    kind === "subject" ? required("Resource", "resource") : required("Person or group", "subject"),
    required("Action or role", "action"),
    expiryField(),
  ];
  const about = [kind === "subject" ? "To " : "On ", name(own), "."];
  offer({ title: "Grant access", verb: "Grant", kind: "primary", about, fields }, (values) => {
    const { expiry, ...names } = values;
    return { op: "grant", [kind]: own, ...names, expires_at: instant(expiry) };
  });
}

export function revoke({ subject, action, resource }) {
  const about = [
    [name(subject), " loses the grant of ", name(action), " on ", name(resource), ". "],
    "Access that comes by another grant stays.",
  ];
  const question = { title: "Revoke access", verb: "Revoke", kind: "danger", about };
  offer(question, () => ({ op: "revoke", subject, action, resource }));
}

export function suspend(subject) {
  const about = [name(subject), " is locked out of everything until resumed, and loses nothing."];
  const question = { title: "Suspend access", verb: "Suspend", kind: "danger", about };
  offer(question, () => ({ op: "suspend", subject }));
}

export function resume(subject) {
  const about = ["The suspension of ", name(subject), " is lifted. Those of its groups stay."];
  const question = { title: "Resume access", verb: "Resume", kind: "primary", about };
  offer(question, () => ({ op: "resume", subject }));
}

function offer(question, changeOf) {
  ask({ ...question, fields: [question.fields, reasonField()] }, async ({ reason, ...values }) => {
    await change(question.title, reason, [changeOf(values)]);
    refresh();
  });
}

/** The nodes take an expiry that has passed as a revocation, which nobody means by "Grant". */
function expiryField() {
  const oninput = ({ target }) =>
    target.setCustomValidity(new Date(target.value) <= new Date() ? "That time has passed." : "");
  const hint = "In your time zone. Leave it empty to grant for good.";
  return field("Expires", { name: "expiry", type: "datetime-local", hint, oninput });
}
