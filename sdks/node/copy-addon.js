// Puts the library that cargo built, whatever this system calls it, where lib/ looks for it.
"use strict";

const { copyFileSync, rmSync } = require("node:fs");

const built = { darwin: "libinforce_nodejs.dylib", win32: "inforce_nodejs.dll" }[process.platform];
// Overwritten in place, the file would change under a process that has loaded it.
rmSync("lib/inforce.node", { force: true });
copyFileSync(`../../target/release/${built ?? "libinforce_nodejs.so"}`, "lib/inforce.node");
