// Asks for a token. The page reloads with it, and comes back here with the error if it is no good.

import { useToken } from "../session.js";
import { h } from "../ui/dom.js";
import { button, field, form } from "../ui/form.js";
import { brand, notice } from "../ui/layout.js";

export function signIn(error) {
  const hint = "An API token, or one from your identity provider. It is forgotten with this tab.";
  const fields = [
    brand(),
    h("h1", "Sign in"),
    error && h("div", { role: "alert" }, notice("bad", error.title, error.message)),
    field("Token", { name: "token", type: "password", required: true, autofocus: true, hint }),
    button("Sign in", null, { kind: "primary" }),
  ];
  return h(
    "main.sign-in",
    form("card.stack", ({ token }) => useToken(token.trim()), fields),
  );
}
