// Who may administer, with which rights and tokens.

import { get } from "../../api.js";
import { link } from "../../route.js";
import { fill, h, joined } from "../../ui/dom.js";
import { button } from "../../ui/form.js";
import { time } from "../../ui/format.js";
import { empty, heading } from "../../ui/layout.js";
import { loading } from "../../ui/loading.js";
import { action, name } from "../../ui/name.js";
import { table } from "../../ui/table.js";
import { issuers } from "../audit/lines.js";
import { appoint, dismiss, issueToken, revokeToken } from "./changes.js";
import { describe, inDirectory } from "./rights.js";

export function administrators() {
  const actions = h("span");
  const content = loading(async () => {
    const { administrators: all } = await get("administrators");
    fill(
      actions,
      button("Appoint", () => appoint(all), { kind: "primary", symbol: "plus" }),
    );
    const none = "Only root so far. Appoint people by name, so that the trail says who did what.";
    return h("div.card.trail", all.length > 0 ? table(columns(all), all) : empty(none));
  });
  return [heading("Administrators", "Who may look, and who may change things.", actions), content];
}

const columns = (all) => ({
  Name: (who) => [
    h("strong", name(who.name)),
    who.directory && h("small", "Is ", inDirectory(who.directory)),
    h("small", h("a", { href: link("audit", { actor: who.name }) }, "What they did")),
  ],
  Rights: ({ rights }) => {
    const held = describe(rights);
    return held.length > 0 ? joined(held.map(action), " ") : h("span.muted", "Sees only the fleet");
  },
  Tokens: (who) =>
    who.tokens.length > 0
      ? h(
          "ul",
          who.tokens.map((it) => token(all, who, it)),
        )
      : h("span.muted", "None"),
  Change: (who) =>
    h(
      "div.verbs",
      verb("Edit", `Edit the rights of ${who.name}`, () => appoint(all, who)),
      verb("Issue token", `Issue token to ${who.name}`, () => issueToken(who.name)),
      verb("Dismiss", `Dismiss ${who.name}`, () => dismiss(all, who), "link"),
    ),
});

const token = (all, who, it) =>
  h(
    "li",
    `Token ${it.id} `,
    verb("Revoke", `Revoke token ${it.id}`, () => revokeToken(all, who.name, it.id), "link"),
    h("small", "From ", name(issuers(it)), ", until ", time(it.expires_at)),
  );

const verb = (words, label, onclick, kind = "text") =>
  button(words, onclick, { kind, "aria-label": label });
