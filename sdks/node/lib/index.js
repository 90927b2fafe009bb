// Permission checks that are current, or refuse. index.d.ts describes everything here.
"use strict";

const { Admin, NAME_THE_SERVER } = require("./admin.js");
const { Cache } = require("./cache.js");
const change = require("./change.js");
const { BadArgument, Denied, InforceError, NotCurrent, Revoked, Unanswerable, WriteError } = require("./errors.js");
const { Fake } = require("./fake.js");

module.exports = { Admin, BadArgument, Cache, Denied, Fake, InforceError, NAME_THE_SERVER, NotCurrent, Revoked, Unanswerable, WriteError, change };
