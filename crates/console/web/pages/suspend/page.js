// Suspends a firm: choose who, see what that reaches, and lock them all out at one position.

import { post } from "../../api.js";
import { go, link } from "../../route.js";
import { mayChangeAll } from "../../session.js";
import { fill, h } from "../../ui/dom.js";
import { button, field, form, nameField, reasonField } from "../../ui/form.js";
import { count } from "../../ui/format.js";
import { card, empty, heading, notice } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { name } from "../../ui/name.js";
import { change } from "../../ui/progress.js";
import { impactOf } from "./impact.js";
import { readList } from "./list.js";

export function suspend({ group }) {
  const place = h("div", empty("Nothing changes until you have seen the preview and confirmed."));
  const show = (source, subjects) =>
    fill(
      place,
      loading(async () => preview(source, await subjects(), place)),
    );
  if (group) show(group, () => [group]);

  const upload = ({
    target: {
      files: [file],
    },
  }) => file && show(file.name, () => readList(file));
  const fields = [
    nameField("The firm's group", "group", { name: "group", value: group, required: true }),
    button("Preview", null, { kind: "primary" }),
    h("span.or", "or"),
    field("A list, one name to a line", { type: "file", accept: ".txt,.csv", onchange: upload }),
  ];
  return [
    heading("Suspend a firm", "Lock everyone out at once, on every server, whatever they hold."),
    form("card.row", (values) => go("suspend", values), fields),
    place,
  ];
}

async function preview(source, subjects, place) {
  const impact = await post("impact", { subjects });
  if (impact.people.total + impact.groups.total === 0) {
    return notice("warn", "Nobody to suspend", "No known name was given. Check the spelling.");
  }
  const who = count(impact.people.total, "person", "people");
  const confirm = async ({ reason }) => {
    const changes = subjects.map((subject) => ({ op: "suspend", subject }));
    const outcome = await change(`Suspend ${who}`, { reason, changes });
    if (outcome.stage !== "in_force") return;
    fill(place, suspended(source, outcome)).querySelector("a").focus();
  };
  const fields = [reasonField(), button(`Suspend ${who}`, null, { kind: "danger" })];
  const confirmation = mayChangeAll()
    ? form("row.confirm", confirm, fields)
    : empty("Suspending needs the right to make any change.");
  return card(["Preview of ", name(source)], [impactOf(impact), confirmation]);
}

function suspended(source, reply) {
  const trail = h("a", { href: link("audit") }, "the audit trail");
  if (reply.verdict !== "verified") {
    const doubt = ["It is in force, and in ", trail, ", but somebody may still have access."];
    return notice("warn", ["The suspension of ", name(source), " is not verified"], doubt);
  }
  const more = ["It is in ", trail, ". Nothing was deleted: resuming a name restores its access."];
  return notice("good", [name(source), " is suspended"], more);
}
