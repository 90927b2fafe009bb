// Starts the console: signs in, shows the page that the address names, and resumes any write that
// a reload interrupted.

import { get, Problem } from "./api.js";
import { finishSignIn } from "./oidc.js";
import { signIn } from "./pages/sign-in.js";
import * as session from "./session.js";
import { shell } from "./shell.js";
import { fill } from "./ui/dom.js";
import { endIfIdle, watchIdleness } from "./ui/idle.js";
import { outageBanner } from "./ui/outage.js";
import { resumeWrite } from "./ui/progress.js";
import { restoreTheme } from "./ui/theme.js";

restoreTheme();
session.takeTokenFromLink();
addEventListener("hashchange", () => session.takeTokenFromLink() && location.reload());

// Without a majority a node cannot say who is signed in, but can say that there is an outage.
const banner = outageBanner();
const show = (...content) => fill(document.body, banner, content);
show();

let settings = {};
try {
  settings = await (await fetch("settings.json", { cache: "no-store" })).json();
  const token = settings.provider && (await finishSignIn(settings.provider));
  if (token) session.keepToken(token);
  if (session.token()) {
    endIfIdle(settings.idle_timeout_ms);
    const warning = watchIdleness(settings.idle_timeout_ms);
    session.begin(await get("whoami"));
    show(shell(), warning);
    resumeWrite();
  } else {
    show(signIn(settings));
  }
} catch (error) {
  if (error instanceof Problem && !error.retryable) session.forgetToken();
  show(signIn(settings, error));
}
