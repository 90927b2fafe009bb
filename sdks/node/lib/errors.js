// The SDK's errors. Only Denied is a denial.
"use strict";

class InforceError extends Error {
  constructor(message, reason, options) {
    super(message, options);
    this.name = new.target.name;
    this.reason = reason;
  }
}

class NotCurrent extends InforceError {}

class BadArgument extends InforceError {}

class Unanswerable extends InforceError {}

class Denied extends InforceError {
  constructor() {
    super("there is no such permission to hold", "denied");
  }
}

class Revoked extends InforceError {}

class WriteError extends InforceError {
  constructor(message, reason, outcome, options) {
    super(message, reason, options);
    this.outcome = outcome;
  }
}

module.exports = { BadArgument, Denied, InforceError, NotCurrent, Revoked, Unanswerable, WriteError };
