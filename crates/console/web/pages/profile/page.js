// The page of one subject, resource or role. They mirror each other: groups, parents and roles are
// above, and members, children and actions below.

import { get } from "../../api.js";
import { go, link } from "../../route.js";
import { mayChangeAll, mayGrant } from "../../session.js";
import { fill, h } from "../../ui/dom.js";
import { button } from "../../ui/form.js";
import { card, chips, heading, notice } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { name, person, resourceLink, roleLink, subjectLink } from "../../ui/name.js";
import { subjectOf } from "../../ui/tuple.js";
import * as changes from "./changes.js";
import { reach } from "./reach.js";
import { access, accessInStores, grants, tuples } from "./tables.js";

const SUBJECT = {
  kind: "subject",
  about: "What this person or group can reach, and why.",
  title: person,
  show: subjectLink,
  above: { title: "Member of", add: "Add to a group", own: "subject", other: "group" },
  below: { title: "Members", add: "Add a member", own: "group", other: "subject" },
  nesting: { may: mayChangeAll, add: changes.join, remove: changes.leave },
  reach: "Can reach",
  grants: "Grants held",
};

const RESOURCE = {
  kind: "resource",
  about: "Who can reach this resource, and why.",
  title: name,
  show: resourceLink,
  above: { title: "Part of", add: "Add a parent", own: "resource", other: "parent" },
  below: { title: "Contains", add: "Put a resource inside", own: "parent", other: "resource" },
  nesting: { may: mayGrant, add: changes.setParent, remove: changes.unsetParent },
  reach: "Who can reach it",
  grants: "Grants that reach it",
};

export const subject = (query) => page(SUBJECT, query.name ?? "");
export const resource = (query) => page(RESOURCE, query.name ?? "");

function page(words, own) {
  const { kind } = words;
  const suspension = h("span");
  const content = loading(async () => {
    const profile = await get("profile", { kind, name: own });
    fill(suspension, kind === "subject" && mayChangeAll() && suspensionButton(own, profile));
    return [
      profile.suspended && suspended(own, profile.suspended),
      profile.also_spelled && alsoSpelled(words, profile.also_spelled),
      h(
        "div.columns",
        neighbours(words, words.above, own, profile.above),
        // A person who was given a member would share all their access with that member.
        (kind === "resource" || profile.below.total > 0) &&
          neighbours(words, words.below, own, profile.below),
      ),
      tuples(profile.tuples),
      accessInStores(kind, own, `${words.reach} in stores`),
      card(
        words.reach,
        [
          reach(kind, own, profile.reach),
          profile.reach.total > 0 && everyCheck(kind, own, profile),
        ],
        h("span.muted", "By grants"),
      ),
      card(words.grants, grants(kind, own, profile.grants)),
    ];
  });
  const history = link("audit", { [kind]: own, with_groups: kind === "subject" ? "on" : "" });
  const grant = () => changes.grant({ [kind]: own });
  const actions = [
    h("a.button.plain", { href: history }, "History"),
    suspension,
    mayGrant() && button("Grant", grant, { kind: "primary", symbol: "plus" }),
  ];
  return [heading(words.title(own), words.about, actions), content];
}

function neighbours({ show, nesting }, side, own, sample) {
  const given = { [side.own]: own };
  const removal = (other) => {
    const names = { ...given, [side.other]: other };
    const label = `Remove ${names.subject ?? names.resource} from ${names.group ?? names.parent}`;
    const look = { kind: "remove", symbol: "cross", "aria-label": label, title: "Remove" };
    return button(null, () => nesting.remove(names), look);
  };
  const chip = (other) => [show(other), nesting.may() && removal(other)];
  const add =
    nesting.may() && button(side.add, () => nesting.add(given), { kind: "text", symbol: "plus" });
  return card(side.title, chips(sample, chip, "None."), add);
}

/** The long list is fetched only for whoever opens it. */
function everyCheck(kind, own, profile) {
  const list = h("div");
  const ontoggle = () => list.hasChildNodes() || fill(list, access(kind, own, profile.grants));
  return h("details.long", { ontoggle }, h("summary", "List every allowed check"), list);
}

function suspensionButton(own, { suspended, below }) {
  if (suspended === own) return button("Resume", () => changes.resume(own));
  // Suspending a group locks out its members, which nobody should do without seeing who they are.
  if (below.total > 0) return button("Suspend", () => go("suspend", { group: own }));
  return button("Suspend", () => changes.suspend(own));
}

function alsoSpelled({ show }, other) {
  const more = "Stores take both for one name, but each has its own grants and its own page.";
  return notice("info", ["Also spelled ", show(other)], more);
}

function suspended(own, cause) {
  const what = subjectOf(cause) === own ? "Its other name " : "The group ";
  const through = cause !== own && [what, subjectLink(cause), " is suspended. "];
  return notice("warn", "Suspended", through, "Every check is denied, whatever is held below.");
}

export function role({ name: own = "" }) {
  const content = loading(async () => {
    const { above, below } = await get("profile", { kind: "action", name: own });
    // Saving replaces the whole list, so a list that the form cannot hold exactly is not offered.
    const fits = below.total === below.some.length && !below.some.some((it) => /[\r\n]/.test(it));
    const edit = fits
      ? button("Edit", () => changes.defineRole({ role: own }, below.some), { kind: "text" })
      : h("span.muted", "Edit this one with ", h("code", "inforce define-role"));
    return h(
      "div.columns",
      card(
        "Includes",
        chips(below, roleLink, "Nothing: this is a plain action."),
        mayChangeAll() && edit,
      ),
      card("Part of", chips(above, roleLink, "No role.")),
    );
  });
  return [heading(name(own), "A grant of a role allows every action that it includes."), content];
}
