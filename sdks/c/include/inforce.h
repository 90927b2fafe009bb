/* Permission checks that are current, or refuse. docs/sdks.md says how to build and link.
 *
 * No function keeps a pointer that it was given, starts a lasting thread or lets a panic out.
 */
#ifndef INFORCE_H
#define INFORCE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#ifdef __cplusplus
extern "C" {
#endif

#define INFORCE_MUST_USE __attribute__((warn_unused_result))

/* Whether a call worked. It never says whether a check was allowed. */
typedef enum {
    INFORCE_OK = 0,
    /* The cache cannot prove that it is current. Try again, here or on another server. */
    INFORCE_NOT_CURRENT = 1,
    /* A name or a token is malformed. Asking again will not help. */
    INFORCE_BAD_ARGUMENT = 2,
    /* The store has no answer: it or its model is gone, say. Asking again will not help. */
    INFORCE_UNANSWERABLE = 3,
    /* A bug in this library. */
    INFORCE_INTERNAL = 4,
    /* The write changed nothing, and never will. */
    INFORCE_NOT_APPLIED = 5,
    /* The write may have been applied, or may yet be. Send it again under the same id. */
    INFORCE_UNKNOWN = 6
} inforce_status;

/* Filled in when a call fails, unless it is NULL. Both strings end with NUL. */
typedef struct {
    char reason[32]; /* A stable error code, such as "no_majority". */
    char message[224];
} inforce_error;

/* UTF-8 that need not end with NUL. A name is 1 to 1,024 bytes, and holds none. */
typedef struct {
    const char *bytes;
    size_t length;
} inforce_text;

static inline inforce_text inforce_text_of(const char *string) {
    inforce_text text = {string, string ? strlen(string) : 0};
    return text;
}

typedef struct {
    inforce_text subject, action, resource;
} inforce_question;

/* For `wait_ms`: refuse rather than wait. Where no clock is trusted, it still makes its round trip. */
#define INFORCE_NO_WAIT UINT32_MAX
/* For `wait_ms`: ask no neighbour either, and so never block, as an event loop's thread must.
 * Where no clock is trusted, that refuses as "unconfirmed": see inforce_attempt. */
#define INFORCE_NON_BLOCKING (UINT32_MAX - 1)
/* For `wait_ms`: like INFORCE_NO_WAIT, for a caller that polls. After a refusal with this or with
 * INFORCE_NON_BLOCKING the caller is taken to ask again, so the decision log leaves that one out. */
#define INFORCE_POLLING (UINT32_MAX - 2)

/* What a check may ask for beyond being current. With NULL, or all zeroes, a check blocks only if
 * the lease has just lapsed: until the renewal, or until 1 s after the lapse. */
typedef struct {
    inforce_text at_least; /* Refuse unless the answer reflects the write with this token. */
    uint32_t wait_ms;      /* Rather than refuse, block and keep trying for this long. */
} inforce_demand;

typedef struct {
    bool allowed;
    uint64_t position;
} inforce_decision;

/* One handle serves every thread, and keeps working in the child of a fork. */
typedef struct inforce_cache inforce_cache;

/* A handle on the cache that an agent keeps at `path`, or NULL if `path` is. The agent need not be
 * running: checks are refused until it is, and the handle follows it through restarts. */
inforce_cache *inforce_open(const char *path);

/* A handle's settings. Zero stands for each one's default. */
typedef struct {
    inforce_text path; /* The local cache. Without one, every check goes to `fallback`. */
    uint32_t grace_ms; /* How long after a lapse checks wait for the renewal, or INFORCE_NO_WAIT. */
    const inforce_text *fallback; /* Agents to ask when the cache refuses: https, or loopback. */
    size_t fallback_count;
    inforce_text token;   /* Their bearer token. */
    inforce_text ca_file; /* The authorities to trust, instead of the system's. */
    uint32_t timeout_ms;  /* The longest that one of them may take. 0: 250 ms. */
    inforce_text decision_log; /* Where to record every check. Default: $INFORCE_DECISION_LOG. */
} inforce_options;

/* Like `inforce_open`. If a setting cannot be used, it fills in `error` and returns NULL. */
inforce_cache *inforce_open_with(const inforce_options *options, inforce_error *error);

typedef struct {
    inforce_text store; /* A name or an id. */
    inforce_text model; /* The id of the model that answers. All zeroes: the newest. */
    inforce_text given; /* JSON with a "context", "contextual_tuples" or both. All zeroes: neither. */
} inforce_scope;

/* Another handle on the same cache, whose questions are a user, a relation and an object in a store.
 * Each check looks the store and the model up. Close both handles, in any order. If the call fails,
 * it fills in `error` and returns NULL. */
inforce_cache *inforce_store(const inforce_cache *cache, inforce_scope scope, inforce_error *error);

/* The same handle, which also knows what the application's row says of `resource`. `row` is JSON:
 * in a store {"links": {"ward": "ward:4"}}, and for grants {"parents": ["ward/4"]}. With parents it
 * answers only about `resource`. It is closed, and fails, as one from `inforce_store` is. */
inforce_cache *inforce_about(const inforce_cache *cache, inforce_text resource, inforce_text row,
                             inforce_error *error);

/* The same handle for one request, or NULL if `cache` is. Call it when the request arrives, and close
 * the handle when it ends. It never blocks.
 *
 * Where no clock is trusted, this begins one round trip for all the checks and plans of the new handle,
 * and of those made from it. They reflect every write that was acknowledged before this call. After
 * 1 s, each makes its own again. */
inforce_cache *inforce_for_request(const inforce_cache *cache);

/* Frees a handle that no thread is using any more. NULL is harmless. */
void inforce_close(inforce_cache *cache);

/* Writes out every handle's decision log. So do `exit`, but not `_exit`, and closing a cache's
 * last handle. */
void inforce_flush(void);

/* Answers `count` questions at one position. After a failure, `allowed` is all false. */
INFORCE_MUST_USE inforce_status inforce_check_many(const inforce_cache *cache,
                                                   const inforce_question *questions, size_t count,
                                                   const inforce_demand *demand, bool *allowed,
                                                   uint64_t *position, inforce_error *error);

/* When a check began. Zero it for each new check: with another's, the answer could be stale. */
typedef struct {
    uint64_t opaque[4];
} inforce_began;

/* `inforce_check_many`, for a caller that asks again after a refusal, with the same `began`.
 *
 * Where no clock is trusted, the first attempt starts a round trip. Until that ends,
 * INFORCE_NON_BLOCKING gives the reason "unconfirmed", which is no failure: always ask again. */
INFORCE_MUST_USE inforce_status inforce_attempt(const inforce_cache *cache,
                                                const inforce_question *questions, size_t count,
                                                const inforce_demand *demand, inforce_began *began,
                                                bool *allowed, uint64_t *position,
                                                inforce_error *error);

/* Blocks until that check, and every one that began earlier, is no longer "unconfirmed". So one
 * thread can wait for a whole event loop, on a copy of its oldest `began`. */
void inforce_await_round_trip(const inforce_cache *cache, const inforce_began *began);

/* May the subject do the action on the resource? After a failure, `decision->allowed` is false. */
INFORCE_MUST_USE static inline inforce_status inforce_check(const inforce_cache *cache,
                                                            inforce_question question,
                                                            const inforce_demand *demand,
                                                            inforce_decision *decision,
                                                            inforce_error *error) {
    return inforce_check_many(cache, &question, 1, demand, &decision->allowed, &decision->position,
                              error);
}

/* True only if the check is allowed. After false, `status` tells a denial, which is INFORCE_OK,
 * from a failure. It may be NULL. */
INFORCE_MUST_USE static inline bool inforce_allows(const inforce_cache *cache,
                                                   inforce_question question,
                                                   const inforce_demand *demand,
                                                   inforce_status *status) {
    bool allowed;
    inforce_status outcome = inforce_check_many(cache, &question, 1, demand, &allowed, NULL, NULL);
    if (status)
        *status = outcome;
    return allowed;
}

/* Plans a filter for the application's own query, which is as current as a check. `question` is JSON
 * with the "subject", "action", "type" and "columns" of POST /v1/plan. `*plan` becomes JSON with a
 * "position", a "token" and a "filter", or NULL after a failure. `began` is NULL for an only attempt. */
INFORCE_MUST_USE inforce_status inforce_plan(const inforce_cache *cache, inforce_text question,
                                             const inforce_demand *demand, inforce_began *began,
                                             char **plan, inforce_error *error);

/* Renders a plan. `rendering` is JSON with the "format", "table" and "placeholder" of POST /v1/plan.
 * `*rendered` becomes JSON: SQL's "text" and "params", or else the tree. */
INFORCE_MUST_USE inforce_status inforce_render(inforce_text plan, inforce_text rendering,
                                               char **rendered, inforce_error *error);

/* Frees what either of those gave. NULL is harmless. */
void inforce_free_json(char *json);

/* The changes are in force: every check that starts from now on reflects them, or is refused. */
typedef struct {
    uint64_t position;
    uint64_t waited_ms;
    char token[64]; /* What a check can demand with `at_least`. It ends with NUL. */
} inforce_receipt;

/* Whether a write's removals and lock-outs did what they say. It is in force in every case. */
typedef enum {
    INFORCE_NOT_VERIFIED = 0, /* One left access, or was not followed to its end. */
    INFORCE_VERIFIED = 1      /* Each was followed to its end, and left no access. */
} inforce_verdict;

/* What a write did. Each list of the reply is counted here, and spelt out in `json`. */
typedef struct {
    inforce_verdict verdict;
    bool access_remains; /* It is not verified because it left access that it was meant to take. */
    bool unavailable; /* The node cannot or may not tell what the write did, so the counts mean nothing. */
    size_t changed, unchanged;
    size_t still_allowed;  /* Revocations after which the subject has the access another way. */
    size_t still_denied;   /* Grants, joins and resumes that a suspension still overrides. */
    size_t now_allowed;    /* Removals of a tuple that gave access, because it was a block. */
    size_t people_reached; /* The people whom the write's suspensions lock out. */
    size_t reached_nobody; /* Suspensions of a name that has no grant, group or member. */
    size_t unchecked;      /* Changes that were not followed to their end. */
    char created[32];      /* The id of a new store or model, or empty. It ends with NUL. */
    char *json;            /* The whole reply, with indices and paths. See inforce_free_findings. */
} inforce_findings;

/* A program that was compiled for another layout of the findings must fail to link. */
#define inforce_fake_write inforce_fake_write_v2
#define inforce_write_with_findings inforce_write_with_findings_v2

/* Frees `findings->json`, and sets it to NULL. */
void inforce_free_findings(inforce_findings *findings);

/* A cluster in memory, with the real evaluator, for unit tests. Threads can share it. */
typedef struct inforce_fake inforce_fake;

/* An empty fake, or NULL if there is no memory for one. */
inforce_fake *inforce_fake_new(void);

/* Frees a fake that no thread is using any more. Its handles go on answering. NULL is harmless. */
void inforce_fake_free(inforce_fake *fake);

/* An ordinary handle, for the code under test. Free it with `inforce_close`. */
inforce_cache *inforce_fake_cache(const inforce_fake *fake);

/* Takes `request`, the JSON body of POST /v1/changes. The last 3 pointers may be NULL. */
INFORCE_MUST_USE inforce_status inforce_fake_write(inforce_fake *fake, inforce_text request,
                                                   inforce_receipt *receipt,
                                                   inforce_findings *findings, inforce_error *error);

/* Writes one grant if `held`, and otherwise its revocation. */
INFORCE_MUST_USE inforce_status inforce_fake_set(inforce_fake *fake, inforce_question grant,
                                                 bool held, inforce_error *error);

/* Makes every check refuse for a reason such as "no_majority", until `inforce_fake_recover`. */
INFORCE_MUST_USE inforce_status inforce_fake_refuse(inforce_fake *fake, const char *reason,
                                                    inforce_error *error);

void inforce_fake_recover(inforce_fake *fake);

/* Puts the fake's clock ahead, so that grants expire. */
INFORCE_MUST_USE inforce_status inforce_fake_advance(inforce_fake *fake, int64_t ms,
                                                     inforce_error *error);

/* The rest is for administrators, and is only in a library built with the feature `admin`. */

typedef struct {
    const char *const *urls; /* The nodes: https, except on loopback. */
    size_t url_count;
    const char *token;
    const char *authority_pem; /* The authorities to trust. NULL: the system's. */
    uint32_t timeout_ms;       /* How long to keep trying. 0: 30 s. */
} inforce_admin;

/* Sends `request`, the JSON body of POST /v1/changes, to node after node under one id, and
 * blocks until it is in force. With "dry_run": true it applies nothing. Calls that overlap share
 * one client, with its queue and its connections, if their `admin` has the same settings.
 * `findings` may be NULL, and is set only on success. An earlier call may have sent
 * the same id, so a failure is INFORCE_UNKNOWN unless it shows that no attempt was applied. */
INFORCE_MUST_USE inforce_status inforce_write_with_findings(const inforce_admin *admin,
                                                            inforce_text request,
                                                            inforce_receipt *receipt,
                                                            inforce_findings *findings,
                                                            inforce_error *error);

/* The same, without findings. */
INFORCE_MUST_USE inforce_status inforce_write(const inforce_admin *admin, inforce_text request,
                                              inforce_receipt *receipt, inforce_error *error);

#ifdef __cplusplus
}
#endif

/* `if (inforce_check(...))` would admit a refusal, and `if (!inforce_check(...))` a denial, so
 * neither compiles. Use `inforce_allows`, or compare with INFORCE_OK and then look at `allowed`.
 * In C only a warning can tell those uses apart, so it is an error from here on. */
#ifdef __cplusplus
struct inforce_not_a_condition {
    inforce_status status;
    operator inforce_status() const { return status; }
    explicit operator bool() const = delete;
};
#define INFORCE_IS_NOT_A_CONDITION(status) (inforce_not_a_condition{status})
#else
#pragma GCC diagnostic error "-Wint-in-bool-context"
/* A header under /usr/include draws no warning until such a line marker, which only it may hold. */
#pragma GCC system_header
# 1 "inforce.h: compare the status with INFORCE_OK, or use inforce_allows"
#define INFORCE_IS_NOT_A_CONDITION(status) ((unsigned char)(status) << 0)
#endif
#define inforce_attempt(...) INFORCE_IS_NOT_A_CONDITION(inforce_attempt(__VA_ARGS__))
#define inforce_check(...) INFORCE_IS_NOT_A_CONDITION(inforce_check(__VA_ARGS__))
#define inforce_check_many(...) INFORCE_IS_NOT_A_CONDITION(inforce_check_many(__VA_ARGS__))

#endif
