// The SDK's errors. No error is a denial.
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

class WriteError extends InforceError {
  constructor(message, reason, outcome, options) {
    super(message, reason, options);
    this.outcome = outcome;
  }
}

module.exports = { BadArgument, InforceError, NotCurrent, Unanswerable, WriteError };
