// Starts the console: signs in, shows the page that the address names, and resumes any write that
// a reload interrupted.

import { get, Problem } from "./api.js";
import { signIn } from "./pages/sign-in.js";
import * as session from "./session.js";
import { shell } from "./shell.js";
import { resumeWrite } from "./ui/progress.js";
import { restoreTheme } from "./ui/theme.js";

restoreTheme();
session.takeTokenFromLink();
addEventListener("hashchange", () => session.takeTokenFromLink() && location.reload());

try {
  if (session.token()) {
    session.begin(await get("whoami"));
    document.body.replaceChildren(...shell());
    resumeWrite();
  } else {
    document.body.replaceChildren(signIn());
  }
} catch (error) {
  if (error instanceof Problem && !error.retryable) session.forgetToken();
  document.body.replaceChildren(signIn(error));
}
