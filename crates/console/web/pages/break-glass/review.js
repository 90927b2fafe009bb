// The emergency accesses that wait for a review, and those that have had one.

import { get, post } from "../../api.js";
import { refresh } from "../../route.js";
import { me } from "../../session.js";
import { ask, openDialog } from "../../ui/dialog.js";
import { h } from "../../ui/dom.js";
import { button, checkbox, field } from "../../ui/form.js";
import { time } from "../../ui/format.js";
import { badge, card, heading } from "../../ui/layout.js";
import { failure } from "../../ui/loading.js";
import { action, name, resourceLink, storeLink, subjectLink } from "../../ui/name.js";
import { pagedTable } from "../../ui/table.js";

export function reviews() {
  const list = (reviewed, ifEmpty) => {
    const fetchPage = async (after) => {
      const { accesses, next } = await get("break-glass", { reviewed, after });
      return { rows: accesses, next };
    };
    return pagedTable(COLUMNS, fetchPage, ifEmpty);
  };
  return [
    heading("Emergency reviews", "Who broke the glass, and why. A review does not end the access."),
    card("Waiting", list(false, "Nothing waits for a review.")),
    card("Reviewed", list(true, "Nothing has been reviewed yet.")),
  ];
}

const COLUMNS = {
  When: (it) => [time(it.time), h("small", "Until ", time(it.expires_at))],
  Access: (it) => [subjectLink(it.subject), " took ", access(it)],
  Reason: (it) => name(it.reason),
  Review: (it) => {
    if (it.review) return finding(it.review);
    if (it.subject === me.name) return h("span.muted", "For somebody else");
    return button("Review", () => review(it));
  },
};

const finding = ({ unjustified, by, note }) => [
  unjustified ? badge("bad", "Unjustified") : badge("good", "Justified"),
  [" by ", name(by), note && h("small", name(note))],
];

const access = (it) => [
  [action(it.action), " on ", resourceLink(it.resource)],
  it.store && [" in ", storeLink(it.store)],
  it.via && [", as ", action(it.via)],
];

function review(it) {
  const about = [name(it.subject), " took ", access(it), ": ", name(it.reason)];
  const fields = [
    field("What you found", { name: "note", hint: "Kept in the audit trail." }),
    checkbox("It was not justified", { name: "unjustified" }),
  ];
  const title = "Review an emergency access";
  const failed = (error) => {
    const close = button("Close", () => dialog.close());
    const dialog = openDialog(title, h("div.stack", failure(error), h("div.actions", close)));
    dialog.addEventListener("close", refresh);
  };
  ask({ title, verb: "Mark as reviewed", kind: "primary", about, fields }, (values) => {
    const { note, unjustified } = values;
    const request = { position: it.position, unjustified: !!unjustified, note: note || undefined };
    post("break-glass/reviews", request).then(refresh, failed);
  });
}
