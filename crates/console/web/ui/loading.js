// What stands in a place while its content is on its way, or has failed to come.

import { signInAgain } from "../session.js";
import { fill, h } from "./dom.js";
import { button } from "./form.js";
import { icon } from "./icon.js";
import { notice } from "./layout.js";

/** An element that shows what `produce` resolves to. */
export function loading(produce) {
  const place = h("div.stack");
  const load = async () => {
    fill(place, h("p.empty", { role: "status" }, icon("busy"), "Loading…"));
    fill(place, await produce().catch((error) => failure(error, load)));
  };
  load();
  return place;
}

export function failure(error, retry) {
  const remedy =
    error.type === "unauthenticated"
      ? button("Sign in again", signInAgain)
      : retry && error.type !== "forbidden" && button("Try again", retry);
  const title = error.title ?? "Something went wrong";
  return h("div.failure", { role: "alert" }, notice("bad", title, h("p", error.message), remedy));
}
