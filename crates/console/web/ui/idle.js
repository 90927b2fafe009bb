// Signs out whoever has left the console alone, after a warning.

import { forgetToken, idleMs, noteActivity, token } from "../session.js";
import { fill, h } from "./dom.js";
import { notice } from "./layout.js";

const WARNING_MS = 60_000;
const TICK_MS = 1_000;

class Idle extends Error {
  title = "Signed out";
  tone = "info";
}

/** Forgets the token and throws, if the time is up. */
export function endIfIdle(timeoutMs) {
  if (idleMs() < timeoutMs) return;
  forgetToken();
  throw new Idle("The console was left alone for too long.");
}

/** Returns the element that holds the warning. */
export function watchIdleness(timeoutMs) {
  const warning = h("div.idle", { "aria-live": "assertive" });
  const tick = (event) => {
    if (!token()) return;
    // A touch that comes late saves nothing.
    if (idleMs() >= timeoutMs) return clearScreen();
    if (event) noteActivity();
    const isDue = idleMs() > Math.max(timeoutMs - WARNING_MS, timeoutMs / 2);
    if (isDue === warning.hasChildNodes()) return;
    fill(warning, isDue && notice("warn", "About to sign you out", "Press any key to stay."));
  };
  setInterval(tick, TICK_MS);
  for (const type of ["pointerdown", "keydown", "wheel"]) {
    addEventListener(type, tick, { capture: true, passive: true });
  }
  return warning;
}

/**
 * A reload ends the session, by `endIfIdle`. But whoever comes back must learn that a write's
 * outcome is unknown, so that dialog alone stays until it is closed.
 */
function clearScreen() {
  const doubt = document.querySelector("dialog.unknown");
  if (!doubt) return location.reload();
  forgetToken();
  for (const other of document.querySelectorAll("body > :not(dialog.unknown)")) other.remove();
  doubt.addEventListener("close", () => location.reload());
}
