// Gives the reader a short access in an emergency. It asks no question, since they may not read.

import { post } from "../../api.js";
import { me } from "../../session.js";
import { fill, h } from "../../ui/dom.js";
import { button, field, form, reasonField } from "../../ui/form.js";
import { time } from "../../ui/format.js";
import { empty, heading, notice } from "../../ui/layout.js";
import { failure } from "../../ui/loading.js";
import { action, name } from "../../ui/name.js";

export function breakGlass() {
  const [result, submit] = [h("div"), button("Break the glass", null, { kind: "danger" })];
  const send = async (request, isRetry) => {
    submit.disabled = true;
    fill(result, empty("Waiting until it is in force on every server…"));
    const failed = (error) =>
      error.outcome === "not_applied" && !isRetry
        ? failure(error)
        : unknown(error, () => send(request, true));
    fill(result, await post("break-glass", request).then((it) => done(request, it), failed));
    submit.disabled = false;
  };
  const ask = ({ minutes, store, via, ...asked }) => {
    const where = { store: store || undefined, via: via || undefined };
    send({ id: crypto.randomUUID(), seconds: minutes * 60, ...where, ...asked });
  };
  const length = { name: "minutes", type: "number", value: 60, min: 1, max: 240, required: true };
  const fields = [
    field("Action", { name: "action", value: "read", required: true }),
    field("Resource", { name: "resource", required: true, autofocus: true }),
    field("Minutes", length),
  ];
  const underModel = [
    field("Store", { name: "store", hint: "Needed only if several stores could be meant." }),
    field("Via", { name: "via", hint: "The relation for emergencies, if the model has one." }),
  ];
  const rows = [h("div.row", fields), h("div.row", underModel)];
  const reason = reasonField({ hint: "Whoever reviews this will read it." });
  return [
    heading("Break the glass", "Give yourself a short access in an emergency."),
    notice("warn", "This raises an alert", "Somebody else will review what you took, and why."),
    form("card", ask, ...rows, h("div.row.confirm", reason, submit)),
    result,
  ];
}

function done(asked, { store, expires_at: end }) {
  const access = [name(me.name), " may ", action(asked.action), " ", name(asked.resource)];
  if (store) access.push(" in ", name(store));
  const words = notice("good", "Done: in force everywhere", access, " until ", time(end), ".");
  return h("div", { role: "status" }, words);
}

/** The same request again, under its id, applies at most once. */
function unknown(error, retry) {
  const words = h("p", `You may or may not have the access. ${error.message}`);
  const again = button("Try again", retry);
  return h("div", { role: "alert" }, notice("warn", "Outcome unknown", words, again));
}
