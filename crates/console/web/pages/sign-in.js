// Offers the identity provider, if there is one, and asks for a token. The page reloads with
// either, and comes back here with the error if it is no good.

import { startSignIn } from "../oidc.js";
import { useToken } from "../session.js";
import { fill, h } from "../ui/dom.js";
import { button, field, form } from "../ui/form.js";
import { brand, notice } from "../ui/layout.js";

export function signIn({ provider }, error) {
  const trouble = h("div");
  const report = ({ tone = "bad", title = "Something went wrong", message }) =>
    fill(trouble, h("div", { role: "alert" }, notice(tone, title, message)));
  if (error) report(error);
  const hint = "An API token, or the root token. It is forgotten with this tab.";
  const byToken = form(
    "stack",
    ({ token }) => useToken(token.trim()),
    field("Token", { name: "token", type: "password", required: true, autofocus: !provider, hint }),
    button("Sign in", null, { kind: provider ? "plain" : "primary" }),
  );
  const start = () => startSignIn(provider).catch(report);
  const ways = provider && [
    button("Sign in with your organization", start, { kind: "primary", autofocus: true }),
    h("details", h("summary", "In an emergency, use a token"), byToken),
  ];
  return h(
    "main.sign-in",
    h("div.card.stack", brand(), h("h1", "Sign in"), trouble, ways ?? byToken),
  );
}
