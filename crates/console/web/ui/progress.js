// The dialog that every write is shown in, from the button to its outcome.

import { refresh } from "../route.js";
import { carryOut, interruptedWrite, newWrite, overruled } from "../write.js";
import { openDialog } from "./dialog.js";
import { fill, h } from "./dom.js";
import { button } from "./form.js";
import { details, headline } from "./stages.js";

/** Makes the changes. Resolves to the last stage, once the reader has dismissed it. */
export const change = (title, request) => follow(newWrite(title, request));

export function resumeWrite() {
  const write = interruptedWrite();
  if (write) follow(write).then(refresh);
}

async function follow(write) {
  const [status, body, actions] = [h("div", { role: "status" }), h("div.stack"), h("div.actions")];
  const dialog = openDialog(write.title, h("div.stack", status, body, actions));
  const waiting = new AbortController();
  const stop = button("Stop waiting", () => waiting.abort());
  dialog.setAttribute("closedby", "none");

  let [shown, spread] = [{}];
  const show = (stage) => {
    if (stage.stage === "committed" && stage.waiting > 0) spread = stage;
    // Screen readers announce the headline, so it must not be written again while it is the same.
    if (stage.stage !== shown.stage) fill(status, headline(stage));
    if (stage.stage === "retrying" && !stop.isConnected) fill(actions, stop);
    fill(body, details(stage, write, spread));
    dialog.classList.toggle("unknown", ["retrying", "unknown"].includes(stage.stage));
    shown = stage;
  };
  show({ stage: "committing" });
  for await (const stage of carryOut(write, waiting.signal)) show(stage);

  const close = button("Close", () => dialog.close(), { kind: "primary" });
  dialog.removeAttribute("closedby");
  // A browser that does not know `closedby` may have let the reader close it. The outcome matters.
  if (!dialog.isConnected) document.body.appendChild(dialog).showModal();
  const again = overruled(write, shown);
  const insist = () => dialog.close("insist");
  fill(actions, again && button("Go ahead anyway", insist, { kind: "danger" }), close);
  close.focus();
  await new Promise((resolve) => dialog.addEventListener("close", resolve));
  return dialog.returnValue === "insist" ? follow(again) : shown;
}
