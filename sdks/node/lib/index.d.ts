/** Permission checks that are current, or refuse. */

export type Question = readonly [subject: string, action: string, resource: string];

export interface Decision {
  /** Whether the subject may go ahead. Test this: the decision itself, being an object, is truthy. */
  readonly allowed: boolean;
  /** The position of the state that gave the answer. */
  readonly position: number;
}

export interface CheckOptions {
  /** Refuse unless the answer reflects the write that returned this token. */
  atLeast?: string;
  /** Rather than refuse, keep trying for this long. 0 does not wait. By default, see `graceMs`. */
  waitMs?: number;
}

export interface WaitOptions extends CheckOptions {
  signal?: AbortSignal;
}

/** Each relation's users, as in `{ ward: "ward:4" }`. A key such as "patient:9#ward" names its object. */
export type Links = Readonly<Record<string, string | readonly string[] | null>>;

/** What the application's row says of the resource. */
export interface Row {
  /** In a store: these count in place of stored tuples. Null is no user. */
  links?: Links;
  /** For grants: these count besides the stored ones. */
  parents?: readonly string[];
}

/** A column in which rows name other objects. */
export interface Column {
  /** The relation whose users it holds, in place of any stored tuples. Grants need none. */
  link?: string;
  /** Which users, such as "group#member", if it admits several. For grants, a prefix such as "ward/". */
  kind?: string;
  /** Whether a row may have several values. */
  many?: boolean;
  /** The column from whose object the relation starts, if not from the row. */
  via?: string;
}

export interface PlanOptions {
  columns?: Readonly<Record<string, Column>>;
}

/** Where a column is in the database. Its SQL goes into the query as it is. */
export interface Field {
  /** By default, the column's name. */
  sql?: string;
  /** By default, text. */
  type?: "text" | "integer" | "uuid";
  /** For one that is `many`: what has a row for each value, such as "chart_teams t". */
  from?: string;
  /** Which of those belong to the outer row, such as "t.chart_id = charts.id". */
  where?: string;
}

/** No list is empty. A column with no value satisfies `not_in`. `any_case` ignores case, in any script. */
export type Filter =
  | { and: Filter[] }
  | { or: Filter[] }
  | { column: string; in: string[] }
  | { column: string; not_in: string[]; any_case?: true };

/** The rows on which a check would allow the action. Make one for each query. */
export interface Plan {
  readonly position: number;
  readonly token: string;
  readonly filter: Filter | false;
  /**
   * A condition for WHERE. `table` says where "id" and each column are. The first `placeholder` is
   * "$1" or a later number, "?" or "%s": by default "$1" for PostgreSQL, and "?" for SQLite.
   */
  sql(dialect: "postgresql", table?: Readonly<Record<string, Field>>, placeholder?: string): { text: string; params: string[][] };
  sql(dialect: "sqlite", table?: Readonly<Record<string, Field>>, placeholder?: string): { text: string; params: string[] };
  /** The filter of a PlanResources reply, for Cerbos's adapters. It reads only the table's types. */
  cerbos(table?: Readonly<Record<string, Field>>): { kind: string; condition?: object };
}

export interface CacheOptions {
  /** How long after a lapse checks still wait for the renewal, by default 1 s. */
  graceMs?: number;
  /** Agents to ask at once when the cache refuses: https, except on loopback. */
  fallback?: readonly string[];
  /** Their bearer token. */
  token?: string;
  /** The authorities to trust, instead of the system's. */
  caFile?: string;
  /** The longest that one of them may take, by default 250 ms. */
  timeoutMs?: number;
  /** The directory in which to record every check, by default `$INFORCE_DECISION_LOG`. */
  decisionLog?: string;
}

export interface StoreOptions {
  /** The id of the model that answers, by default the newest. */
  model?: string;
  /** Values for the parameters of conditions. */
  context?: object;
  /** Tuples that count for this handle alone. */
  contextualTuples?: readonly Tuple[];
}

export interface HoldOptions {
  /** Makes the session end. It counts as closed once this has finished and the hold is released. */
  onRevoke?: () => unknown;
  /** How long that write waits: by default 250, and at most 1,000. */
  closeWithinMs?: number;
  /** Refuse unless the first answer reflects the write that returned this token. */
  atLeast?: string;
}

/** A permission that is held for as long as a session lasts. */
export interface Hold {
  /** Aborts, with a {@link Revoked}, when the permission is taken away. */
  readonly signal: AbortSignal;
  /** Says that the session has ended, however that came. A revoking write waits for this. */
  readonly release: () => void;
}

/**
 * Answers checks, or throws {@link NotCurrent}. Each thread or process opens its own.
 *
 * If the cache refuses, a check asks the fallback agents, and then waits for a lease that has only
 * just lapsed. Where no clock is trusted, every check makes a round trip, even with `waitMs: 0`.
 * All that blocks the event loop, except in the methods that return a promise.
 */
export class Cache {
  private constructor();
  /**
   * Checks are refused until an agent keeps a cache at `path`, and follow its restarts. With no
   * `path`, the `fallback` agents answer every check over HTTP.
   */
  static open(path: string | null, options?: CacheOptions): Cache;
  /**
   * The same handle for one request. Call it when the request arrives. It never blocks.
   *
   * Where no clock is trusted, this begins one round trip for all the checks and plans of the new
   * handle, and of those made from it. They reflect every write that was acknowledged before this
   * call. After 1 s, each makes its own again.
   */
  forRequest(): Cache;
  /**
   * A handle on the same cache, whose questions are a user, a relation and an object in `store`,
   * which is a name or an id. Each check looks the store and the model up, and throws
   * {@link Unanswerable} if one is not there.
   */
  store(store: string, options?: StoreOptions): Cache;
  /** May `subject` do `action` on `resource`? */
  check(subject: string, action: string, resource: string, options?: CheckOptions & Row): boolean;
  /** The same, with the position. In a condition use {@link check}, since every object is truthy. */
  decide(subject: string, action: string, resource: string, options?: CheckOptions & Row): Decision;
  /** A decision for each question, all at one position. Each key of `links` names its object. */
  decideMany(questions: readonly Question[], options?: CheckOptions & Pick<Row, "links">): Decision[];
  /** {@link check}, without ever blocking the event loop. Await it, since every promise is truthy. */
  checkWaiting(subject: string, action: string, resource: string, options?: WaitOptions & Row): Promise<boolean>;
  /** {@link decide}, without ever blocking the event loop. */
  decideWaiting(subject: string, action: string, resource: string, options?: WaitOptions & Row): Promise<Decision>;
  /** {@link decideMany}, without ever blocking the event loop. */
  decideManyWaiting(questions: readonly Question[], options?: WaitOptions & Pick<Row, "links">): Promise<Decision[]>;
  /**
   * On which rows of `type` may `subject` do `action`? It is as current as a check. For grants,
   * `type` is the prefix that makes a resource of a row's id, such as "chart/".
   */
  plan(subject: string, action: string, type: string, options?: CheckOptions & PlanOptions): Plan;
  /** {@link plan}, which works on the event loop, but never waits there. */
  planWaiting(subject: string, action: string, type: string, options?: WaitOptions & PlanOptions): Promise<Plan>;
  /** Holds a permission for a session. It rejects with {@link Denied}, or with what a check would throw. */
  hold(subject: string, action: string, resource: string, options?: HoldOptions & Row): Promise<Hold>;
}

/** Any failure. No failure of a check is a denial. */
export class InforceError extends Error {
  /** A stable error code, such as "no_majority". */
  readonly reason: string;
}

/** The cache cannot prove that it is current. Try again, here or on another server. */
export class NotCurrent extends InforceError {
  readonly name: "NotCurrent";
}

/** A name, a token or a setting is malformed. Asking again will not help. */
export class BadArgument extends InforceError {
  readonly name: "BadArgument";
}

/** The store has no answer: it or its model is gone, say. Asking again will not help. */
export class Unanswerable extends InforceError {
  readonly name: "Unanswerable";
}

/** The permission that was to be held is denied. No check throws this. */
export class Denied extends InforceError {
  readonly name: "Denied";
}

/** Why a hold's signal was aborted. Its `reason` is "denied" or "not_current", say. */
export class Revoked extends InforceError {
  readonly name: "Revoked";
}

/** A write is not known to be in force. If the outcome is unknown, send it again under `id`. */
export class WriteError extends InforceError {
  readonly outcome: "not_applied" | "unknown";
  readonly id: string;
}

/** One change, as the HTTP API spells it. */
export interface Change {
  readonly op: string;
}

/** The changes that {@link Admin.write} can make. All but a new store or model are idempotent. */
export const change: {
  /** Lets `subject` do `action` on `resource`, until `expiresAt` if given. */
  grant(subject: string, action: string, resource: string, expiresAt?: Date): Change;
  /** Takes exactly that grant away. */
  revoke(subject: string, action: string, resource: string): Change;
  /** Removes every grant and membership of `subject`. */
  revokeAll(subject: string): Change;
  /** Locks `subject` and all its members out, whatever they hold. */
  suspend(subject: string): Change;
  /** Lifts a suspension. */
  resume(subject: string): Change;
  /** Makes `subject` a member of `group`. */
  join(subject: string, group: string): Change;
  /** Ends that membership. */
  leave(subject: string, group: string): Change;
  /** Makes `role` stand for exactly `actions`. */
  defineRole(role: string, actions: readonly string[]): Change;
  /** Puts `resource` under `parent`, so that grants on the parent reach it. */
  setParent(resource: string, parent: string): Change;
  /** Takes `resource` out from under `parent`. */
  unsetParent(resource: string, parent: string): Change;
  /** Makes a store, whose id is the receipt's `created`. This must be the only change. */
  createStore(name: string): Change;
  /** Removes a store, with its models and tuples. This must be the only change. */
  deleteStore(store: string): Change;
  /** Makes OpenFGA's JSON the newest model, whose id is `created`. This must be the only change. */
  writeModel(store: string, definition: object): Change;
  /** Makes checks that pin this older model fail. This must be the only change. */
  retireModel(store: string, model: string): Change;
  /** Has checks bring the tuples of a relation such as "chart#ward". This must be the only change. */
  supply(store: string, relation: string): Change;
  /** Keeps them in the store again. This must be the only change. */
  unsupply(store: string, relation: string): Change;
  /** Gives `user` the `relation` on `object`, until `expiresAt` if given. */
  writeTuple(store: string, user: string, relation: string, object: string, expiresAt?: Date): Change;
  /** Removes exactly that tuple. */
  deleteTuple(store: string, user: string, relation: string, object: string): Change;
  /** A `writeTuple` whose tuple counts only while `condition` holds, given `context`. */
  when(write: Change, condition: string, context?: object): Change;
  /**
   * A `writeTuple` with a rule for the condition of a tuple that exists already. By default a write
   * may replace it, but not remove it. Under "keep", nothing about the tuple may differ.
   */
  withOldCondition(write: Change, rule: "keep" | "replace" | "remove"): Change;
};

/** The changes are in force: every check that starts from now on reflects them, or is refused. */
export type Receipt = {
  readonly position: number;
  /** What a check can demand with `atLeast`. */
  readonly token: string;
  readonly waitedMs: number;
  /**
   * The one field that a script needs: whether each removal and lock-out was followed to its end,
   * and left no access. The write is in force in every case.
   */
  readonly verified: boolean;
  /** The same, with the reason if it is not. */
  readonly verdict: "verified" | "access_remains" | "unverified";
  /** Nothing was applied, and the rest says what would have happened. */
  readonly dryRun: boolean;
  /** The id of the store or the model that the write made. */
  readonly created?: string;
  /** Absent from a dry run, and if the node cannot or may not tell. */
  readonly holds?: Holds;
} & (Findings | NoFindings);

/** What became of the open sessions that a write took away. */
export interface Holds {
  readonly closed: number;
  /** Those whose applications were told, and have not confirmed in time. */
  readonly unconfirmed: number;
  /** The servers with holds that have not said whether the write took any of theirs. */
  readonly serversUnheard: number;
  /** This long after the reply, those servers have revoked such holds too. */
  readonly unheardEndWithinMs?: number;
}

/** The node cannot or may not tell what the write did. */
export interface NoFindings {
  readonly receiptUnavailable: true;
  /** That is because the caller lacks the right `read`. */
  readonly redacted?: true;
}

/** What a write did. Changes are named by their index in the request. */
export interface Findings {
  readonly receiptUnavailable: false;
  readonly changed: number;
  readonly unchanged: readonly number[];
  /** Each revocation after which its subject has the access another way. */
  readonly stillAllowed: readonly Finding[];
  /** Each grant, join or resume whose subject a suspension still locks out. */
  readonly stillDenied: readonly Finding[];
  /** Each removal of a tuple that gave access, because the tuple was a block. */
  readonly nowAllowed?: readonly Finding[];
  /** Each lock-out or resume of a typed name, which covers a second subject. */
  readonly alsoCovered?: readonly { readonly change: number; readonly subject: string }[];
  /** How many people the write's suspensions lock out, if it has any. */
  readonly peopleReached?: number;
  /** Each suspension of a name that has no grant, group or member. */
  readonly reachedNobody: readonly number[];
  /** The changes that were not followed to their end. */
  readonly unchecked: readonly number[];
  /** The removals and lock-outs that are unchecked, or reached nobody. */
  readonly unverified?: readonly number[];
}

/** A change that did not have the effect that it suggests. */
export interface Finding {
  readonly change: number;
  /** The check that `because` is about. */
  readonly check?: Names;
  /** The path, unless it is past about 1,000 paths. Each list is a chain, nearest first. */
  readonly because?:
    | {
        readonly kind: "granted";
        readonly grant: Names & { readonly expiresAt?: string };
        readonly groups: readonly string[];
        readonly roles: readonly string[];
        readonly parents: readonly string[];
      }
    | { readonly kind: "suspended"; readonly suspended: string; readonly groups: readonly string[] }
    | { readonly kind: "related"; readonly model: string; readonly tuples: readonly HeldTuple[] }
    | {
        readonly kind: "excluded";
        readonly model: string;
        readonly by: string;
        readonly tuples: readonly HeldTuple[];
        readonly tombstones?: readonly HeldTuple[];
      }
    | { readonly kind: "not_related"; readonly model: string; readonly lacks: readonly string[] };
}

/** Gives a user a relation on an object, while its condition holds if it has one. */
export interface Tuple {
  readonly user: string;
  readonly relation: string;
  readonly object: string;
  readonly condition?: { readonly name: string; readonly context?: object };
}

export type HeldTuple = Tuple & { readonly expiresAt?: string };

/** The names of a grant or a check. */
export interface Names {
  readonly subject: string;
  readonly action: string;
  readonly resource: string;
}

export interface WriteOptions {
  /**
   * The idempotency key: a repeat within 1 hour returns the first position and applies nothing. It may
   * have been sent before, so a failure is unknown unless it shows that no attempt was applied.
   */
  id?: string;
  /** Kept in the audit trail. */
  reason?: string;
  /**
   * The mistakes for which the whole write fails, with that `reason`: locking out a name that
   * nothing mentions, and lifting a lock-out as a side effect.
   */
  refuse?: readonly ("unknown_subject" | "lifts_lockout")[];
  /** A write always fails for lifting a lock-out, unless this names that mistake. */
  waive?: readonly "lifts_lockout"[];
  /** Gives the same receipt or error, applies nothing and uses up no id. */
  dryRun?: boolean;
  signal?: AbortSignal;
}

/** Run inside a transaction, it gives what `waitForCommit` needs, and makes the commit durable. */
export const NAME_THE_SERVER: string;

/** Fails over between nodes, and retries a write under one idempotency key. */
export class Admin {
  /** A write takes at most `timeoutMs`, by default 30 s. NODE_EXTRA_CA_CERTS adds authorities. */
  constructor(urls: readonly string[], token: string, options?: { timeoutMs?: number });
  /** Makes the changes at one position, and resolves once they are in force everywhere. */
  write(changes: readonly Change[], options?: WriteOptions): Promise<Receipt>;
  /**
   * Resolves once a commit of a database that `inforce sync` follows is in force everywhere. `server` is what
   * `NAME_THE_SERVER` gave inside the transaction. After a conflict the commit may have been lost. After
   * `precondition_failed` it stands, but a row could not be followed, or a session may still be open.
   * `badRows` counts the source's rows that give no tuple although they should. None could keep anybody out.
   */
  waitForCommit(source: string, server: string): Promise<{ readonly lsn: string; readonly token: string; readonly badRows: number }>;
}

/** For unit tests: an empty cluster of its own, with the real evaluator. It needs no agent. */
export class Fake {
  /** For the code under test. */
  readonly cache: Cache;
  /** For the code under test, and for any other change. */
  readonly admin: Admin;
  /** Writes one grant. */
  grant(subject: string, action: string, resource: string): Receipt;
  /** Writes one revocation. Unlike `admin.write`, it cannot wait for a session to close. */
  revoke(subject: string, action: string, resource: string): Receipt;
  /** Makes every check throw {@link NotCurrent}, by default for "no_majority". Writes go on. */
  refuse(reason?: string): void;
  /** Lets checks answer again. */
  recover(): void;
  /** Puts the fake's clock ahead, so that grants expire. */
  advance(ms: number): void;
}
