// Appointing and dismissing administrators, and issuing and revoking their tokens.

import { post } from "../../api.js";
import { refresh } from "../../route.js";
import { me } from "../../session.js";
import { ask, openDialog } from "../../ui/dialog.js";
import { h, joined } from "../../ui/dom.js";
import {
  button,
  checkbox,
  expiryField,
  field,
  linesField,
  linesOf,
  reasonField,
} from "../../ui/form.js";
import { instant } from "../../ui/format.js";
import { notice } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { name } from "../../ui/name.js";
import { offer } from "../../ui/offer.js";
import { describe, inDirectory, RIGHTS } from "./rights.js";

/** Changes the rights of `who`, or without one appoints somebody. */
export function appoint(everyone, who) {
  const hint = "As the identity provider names them, and as applications check them.";
  const scopes = {
    name: "change_under",
    hint: "Instead of Change: grant and revoke on these resources alone. One to a line.",
  };
  const stores = {
    name: "own_stores",
    hint: "See and change the tuples and models of these stores. Without Read, they see nothing else. One to a line.",
  };
  const fields = [
    !who && field("Name", { name: "name", required: true, hint }),
    Object.entries(RIGHTS).map(([right, [label, hint]]) =>
      checkbox(label, { name: right, hint, checked: who?.rights[right] }),
    ),
    linesField("Change under", scopes, who?.rights.change_under),
    linesField("Own stores", stores, who?.rights.own_stores),
    field("User in the directory", {
      name: "user",
      hint: "Their userName in SCIM, if their name here is neither that nor their externalId. Leave it empty to change nothing.",
    }),
    checkbox("Outside the directory", {
      name: "outside",
      hint: "The identity provider, another program, or a person whom the provider does not send.",
    }),
  ];
  const appointment = (values) => {
    const rights = Object.fromEntries(Object.keys(RIGHTS).map((right) => [right, right in values]));
    return {
      name: who?.name ?? values.name,
      rights: {
        ...rights,
        change_under: linesOf(values.change_under),
        own_stores: linesOf(values.own_stores),
      },
      directory: values.user ? { user: values.user } : "outside" in values ? "outside" : undefined,
    };
  };
  const foresee = (values) => difference(everyone, appointment(values));
  const about = [who ? name(who.name) : "They", " will have exactly these rights."];
  const [title, verb] = who ? ["Change rights", "Save"] : ["Appoint an administrator", "Appoint"];
  // The list may be out of date, and an edit must not give back what has been taken away since.
  const change = (wanted) =>
    who ? { amend: { ...wanted, from: who.rights } } : { appoint: wanted };
  offer({ title, verb, kind: "primary", about, fields, foresee }, (values) => ({
    change: change(appointment(values)),
  }));
}

function difference(everyone, { name: who, rights, directory }) {
  const before = everyone.find((it) => it.name === who)?.rights;
  const [old, now] = [before ? describe(before) : [], describe(rights)];
  const line = (verb, these, those) => {
    const only = these.filter((it) => !those.includes(it));
    return only.length > 0 && h("p", name(who), ` ${verb}: `, joined(only.map(name), ", "), ".");
  };
  const identity = directory && h("p", name(who), " is ", inDirectory(directory), ".");
  const lines = [line("gains", now, old), line("loses", old, now), identity].filter(Boolean);
  return [
    lines.length > 0
      ? lines
      : h("p", before ? "Nothing would change." : "They would see only the fleet."),
    before?.operate && !rights.operate && consequences(everyone, who),
  ];
}

export function dismiss(everyone, { name: who, tokens }) {
  const about = [name(who), " loses every right at once, even for a change that is on its way."];
  const own =
    tokens.length > 0
      ? `Their tokens end for good: ${tokens.map(({ id }) => id).join(", ")}.`
      : "They have no tokens.";
  const foresee = () => [h("p", own), consequences(everyone, who)];
  offer(
    { title: "Dismiss an administrator", verb: "Dismiss", kind: "danger", about, foresee },
    () => ({
      change: { dismiss: { name: who } },
    }),
  );
}

/** A token works only while all its issuers may operate. */
function consequences(everyone, who) {
  const issued = everyone.flatMap(({ name: holder, tokens }) =>
    tokens
      .filter((it) => holder !== who && it.issued_by.includes(who))
      .map(({ id }) => h("li", `Token ${id} of `, name(holder))),
  );
  return [
    issued.length > 0 && notice("warn", "Tokens that they issued stop working", h("ul", issued)),
    who === me.name && notice("warn", "This is you", "You will not be able to undo it."),
  ];
}

export function revokeToken(everyone, who, id) {
  const about = [`Token ${id} of `, name(who), " stops working at once."];
  const heirs = everyone.flatMap(({ name: holder, tokens }) =>
    tokens
      .filter((it) => it.id > id && it.issued_by.includes(who))
      .map((it) => h("li", `Token ${it.id} of `, name(holder))),
  );
  const advice = h("p", "Each of these ends if it was, unless you are signed in with it.");
  const foresee = () => [
    h("p", "Their rights stay, and so do the tokens that were not issued with this one."),
    heirs.length > 0 &&
      notice("warn", "Tokens that may have been issued with it", h("ul", heirs), advice),
  ];
  offer({ title: "Revoke a token", verb: "Revoke", kind: "danger", about, foresee }, () => ({
    change: { revoke_token: { name: who, id } },
  }));
}

/** It is never resent by itself: a token whose reply was lost is known to nobody. */
export function issueToken(who) {
  const about = ["It has the rights of ", name(who), ", and ends if you are dismissed."];
  const fields = [expiryField({ required: true, hint: "Within 366 days." }), reasonField()];
  ask({ title: "Issue a token", verb: "Issue", kind: "primary", about, fields }, (values) => {
    const issued = loading(async () => {
      const request = { name: who, expires_at: instant(values.expiry), reason: values.reason };
      const { id, token } = await post("tokens", request);
      const onfocus = ({ target }) => target.select();
      return field(`Token ${id}`, {
        value: token,
        readonly: true,
        onfocus,
        hint: "Copy it now. It is shown only once.",
      });
    });
    const close = h(
      "div.actions",
      button("Close", () => dialog.close()),
    );
    const dialog = openDialog("Issue a token", h("div.stack", issued, close));
    dialog.addEventListener("close", refresh);
  });
}
