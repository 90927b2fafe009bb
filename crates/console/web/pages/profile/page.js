// The page of one subject or resource. The two mirror each other: groups and parents are above,
// members and children below.

import { get } from "../../api.js";
import { go, link } from "../../route.js";
import { mayGrant, maySuspend } from "../../session.js";
import { fill, h } from "../../ui/dom.js";
import { button } from "../../ui/form.js";
import { card, chips, heading, notice } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { name, resourceLink, subjectLink } from "../../ui/name.js";
import { grant, resume, suspend } from "./changes.js";
import { access, grants } from "./tables.js";

const SUBJECT = {
  kind: "subject",
  about: "What this person or group holds, and why.",
  show: subjectLink,
  above: "Member of",
  below: "Members",
  grants: "Grants held",
  access: "Everything that this allows",
};

const RESOURCE = {
  kind: "resource",
  about: "Who can reach this resource, and why.",
  show: resourceLink,
  above: "Part of",
  below: "Contains",
  grants: "Grants that reach it",
  access: "Everyone who can reach it",
};

export const subject = (query) => page(SUBJECT, query.name ?? "");
export const resource = (query) => page(RESOURCE, query.name ?? "");

function page(words, own) {
  const { kind, show } = words;
  const suspension = h("span");
  const content = loading(async () => {
    const profile = await get("profile", { kind, name: own });
    fill(suspension, kind === "subject" && maySuspend() && suspensionButton(own, profile));
    const above = card(words.above, chips(profile.above, show, "Nothing."));
    const below = profile.below.total > 0 && card(words.below, chips(profile.below, show));
    return [
      profile.suspended && suspended(own, profile.suspended),
      h("div.columns", above, below),
      card(words.grants, grants(kind, own, profile.grants)),
      card(words.access, access(kind, own, profile.grants)),
    ];
  });
  const actions = [
    h("a.button.plain", { href: link("audit", { [kind]: own }) }, "History"),
    suspension,
    mayGrant() && button("Grant", () => grant(kind, own), { kind: "primary", symbol: "plus" }),
  ];
  return [heading(name(own), words.about, actions), content];
}

function suspensionButton(own, { suspended, below }) {
  if (suspended === own) return button("Resume", () => resume(own));
  // Suspending a group locks out its members, which nobody should do without seeing who they are.
  if (below.total > 0) return button("Offboard", () => go("offboard", { group: own }));
  return button("Suspend", () => suspend(own));
}

function suspended(own, cause) {
  const through = cause !== own && ["The group ", subjectLink(cause), " is suspended. "];
  return notice("warn", "Suspended", through, "Every check is denied, whatever is held below.");
}
