/* The C driver. ../drivers.py describes its commands. */
#define _DEFAULT_SOURCE

#include <inforce.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MAX_QUESTIONS = 1001, MAX_WORDS = 3 * MAX_QUESTIONS + 3, THREADS = 4 };

static const char *const KINDS[] = {"",         "not_current", "bad_argument", "unanswerable",
                                    "internal", "not_applied", "unknown"};

static inforce_cache *cache;
static char store[2048];
static inforce_fake *fake;
static inforce_text words[MAX_WORDS];
static const inforce_text *end;

static bool is(inforce_text word, const char *text) { return strcmp(word.bytes, text) == 0; }

static uint32_t number(inforce_text word) { return (uint32_t)atol(word.bytes); }

static size_t triples(const inforce_text *names, inforce_question *questions) {
    size_t count = 0;
    for (; names < end; names += 3)
        questions[count++] = (inforce_question){names[0], names[1], names[2]};
    return count;
}

static void check(const inforce_text *command) {
    inforce_question questions[MAX_QUESTIONS];
    size_t count = triples(command + 3, questions);
    inforce_demand demand = {command[1].length ? command[1] : inforce_text_of(NULL), number(command[2])};
    bool allowed[MAX_QUESTIONS];
    uint64_t position;
    inforce_error error;
    inforce_status status = inforce_check_many(cache, questions, count, &demand, allowed, &position, &error);
    flockfile(stdout);
    if (status != INFORCE_OK)
        printf("%s %s", KINDS[status], error.reason);
    for (size_t i = 0; status == INFORCE_OK && i < count; i++)
        printf("%s%s %" PRIu64, i ? " " : "", allowed[i] ? "allow" : "deny", position);
    printf("%s", command == words ? "" : "\t");
    funlockfile(stdout);
}

#define ON_WARD "\"condition\":{\"name\":\"on_ward\",\"context\":{\"wards\":[\"4\"]}}"

static void choose(void) {
    inforce_scope scope = {.store = words[1], .model = words[2].length ? words[2] : inforce_text_of(NULL)};
    char given[2000];
    if (end > words + 3) {
        snprintf(given, sizeof given,
                 "{\"context\":{\"ward\":\"%s\"},\"contextual_tuples\":"
                 "[{\"user\":\"%s\",\"relation\":\"%s\",\"object\":\"%s\"," ON_WARD "}]}",
                 words[3].bytes, words[4].bytes, words[5].bytes, words[6].bytes);
        scope.given = inforce_text_of(given);
    }
    inforce_error error;
    inforce_cache *chosen = inforce_store(cache, scope, &error);
    if (!chosen) {
        printf("bad_argument %s", error.reason);
        return;
    }
    inforce_close(cache);
    cache = chosen;
    snprintf(store, sizeof store, "%s", words[1].bytes);
    printf("done");
}

static void request(void) {
    inforce_cache *own = inforce_for_request(cache);
    inforce_close(cache);
    cache = own;
    printf("done");
}

static void linked(void) {
    char *row;
    size_t length;
    FILE *json = open_memstream(&row, &length);
    fprintf(json, words[4].length ? "{\"links\":{\"%s\":[" : "{\"parents\":[%s", words[4].bytes);
    for (const inforce_text *user = words + 5; user < end; user++)
        fprintf(json, "\"%s\"%s", user->bytes, user + 1 < end ? "," : "");
    fputs(words[4].length ? "]}}" : "]}", json);
    fclose(json);
    inforce_error error;
    inforce_decision it;
    inforce_question question = {words[1], words[2], words[3]};
    inforce_cache *about = inforce_about(cache, words[3], inforce_text_of(row), &error);
    inforce_status status = INFORCE_BAD_ARGUMENT;
    if (about)
        status = inforce_check(about, question, NULL, &it, &error);
    if (status == INFORCE_OK)
        printf("%s %" PRIu64, it.allowed ? "allow" : "deny", it.position);
    else
        printf("%s %s", KINDS[status], error.reason);
    inforce_close(about);
    free(row);
}

static void plan(void) {
    char *question, *rendering, *planned, *rendered = NULL;
    size_t lengths[2];
    FILE *asked = open_memstream(&question, &lengths[0]), *table = open_memstream(&rendering, &lengths[1]);
    fprintf(asked, "{\"subject\":\"%s\",\"action\":\"%s\",\"type\":\"%s\",\"columns\":{", words[3].bytes,
            words[4].bytes, words[5].bytes);
    fprintf(table, "{\"format\":\"%s\",\"placeholder\":\"?\",\"table\":{\"id\":{\"sql\":\"t.id\",\"type\":\"integer\"}",
            words[6].bytes);
    for (const inforce_text *it = words + 7; it < end; it += 5) {
        static const char *const KEYS[] = {"link", "kind", "via"};
        fprintf(asked, "\"%s\":{\"many\":%s", it->bytes, it[4].length ? "true" : "false");
        for (int key = 0; key < 3; key++)
            if (it[key + 1].length)
                fprintf(asked, ",\"%s\":\"%s\"", KEYS[key], it[key + 1].bytes);
        fputs(it + 5 < end ? "}," : "}", asked);
        fprintf(table, ",\"%s\":{\"sql\":\"%c.%s\",\"type\":\"integer\"%s}", it->bytes, it[4].length ? 'm' : 't',
                it->bytes, it[4].length ? ",\"from\":\"m\",\"where\":\"m.id = t.id\"" : "");
    }
    fputs("}}", asked);
    fputs("}}", table);
    fclose(asked);
    fclose(table);
    inforce_demand demand = {words[1].length ? words[1] : inforce_text_of(NULL), number(words[2])};
    inforce_error error;
    inforce_status status = inforce_plan(cache, inforce_text_of(question), &demand, NULL, &planned, &error);
    if (status == INFORCE_OK)
        status = inforce_render(inforce_text_of(planned), inforce_text_of(rendering), &rendered, &error);
    if (status == INFORCE_OK)
        printf("%ld %s", atol(planned + strlen("{\"position\":")), rendered);
    else
        printf("%s %s", KINDS[status], error.reason);
    inforce_free_json(planned);
    inforce_free_json(rendered);
    free(question);
    free(rendering);
}

#define TUPLE "\"store\":\"$T\",\"user\":\"$S\",\"relation\":\"$A\",\"object\":\"$R\""

/* What follows "op" in each change. `every` begins with "until". No name needs an escape. */
static const char *const CHANGES[][2] = {
    {"grant", "\"grant\",\"subject\":\"$S\",\"action\":\"$A\",\"resource\":\"$R\""},
    {"revoke", "\"revoke\",\"subject\":\"$S\",\"action\":\"$A\",\"resource\":\"$R\""},
    {"create_store", "\"create_store\",\"name\":\"$T\""},
    {"delete_store", "\"delete_store\",\"store\":\"$T\""},
    {"write_model", "\"write_model\",\"store\":\"$T\",\"definition\":$S"},
    {"retire_model", "\"retire_model\",\"store\":\"$T\",\"model\":\"$S\""},
    {"supply", "\"supply\",\"store\":\"$T\",\"relation\":\"$S\""},
    {"unsupply", "\"unsupply\",\"store\":\"$T\",\"relation\":\"$S\""},
    {"write_tuple", "\"write_tuple\"," TUPLE},
    {"tuple_until", "\"write_tuple\"," TUPLE ",\"expires_at\":\"2100-01-01T00:00:00Z\""},
    {"tuple_when", "\"write_tuple\"," TUPLE "," ON_WARD},
    {"tuple_unset", "\"write_tuple\"," TUPLE ",\"condition\":{\"name\":\"on_ward\",\"context\":{\"wards\":null}}"},
    {"tuple_bare", "\"write_tuple\"," TUPLE ",\"old_condition\":\"remove\""},
    {"delete_tuple", "\"delete_tuple\"," TUPLE},
    {"until", "\"grant\",\"subject\":\"$S\",\"action\":\"$A\",\"resource\":\"$R\","
              "\"expires_at\":\"2100-01-01T00:00:00Z\""},
    {"revoke_all", "\"revoke_all\",\"subject\":\"$S\""},
    {"suspend", "\"suspend\",\"subject\":\"$S\""},
    {"resume", "\"resume\",\"subject\":\"$S\""},
    {"join", "\"join\",\"subject\":\"$S\",\"group\":\"$R\""},
    {"leave", "\"leave\",\"subject\":\"$S\",\"group\":\"$R\""},
    {"define_role", "\"define_role\",\"role\":\"$S\",\"actions\":[\"$A\",\"$R\"]"},
    {"set_parent", "\"set_parent\",\"resource\":\"$S\",\"parent\":\"$R\""},
    {"unset_parent", "\"unset_parent\",\"resource\":\"$S\",\"parent\":\"$R\""},
};

static void print_changes(FILE *json, inforce_text op, const char *s, const char *a, const char *r) {
    for (size_t i = 0, printed = 0; i < sizeof CHANGES / sizeof *CHANGES; i++) {
        if (is(op, "every") ? !printed && strcmp(CHANGES[i][0], "until") : !is(op, CHANGES[i][0]))
            continue;
        fputs(printed++ ? ",{\"op\":" : "{\"op\":", json);
        for (const char *it = CHANGES[i][1]; *it; it++)
            if (*it == '$')
                fputs(*++it == 'S' ? s : *it == 'A' ? a : *it == 'R' ? r : store, json);
            else
                fputc(*it, json);
        fputc('}', json);
    }
}

/* The request of `write` or `receipt`, with these `options`. The caller frees its bytes. */
static inforce_text make_request(const char *options) {
    char *body;
    size_t length;
    FILE *json = open_memstream(&body, &length);
    fprintf(json, "{\"id\":\"%s\",%s,\"changes\":[", words[4].bytes, options);
    for (const inforce_text *it = words + 5; it < end; it += 4) {
        print_changes(json, it[0], it[1].bytes, it[2].bytes, it[3].bytes);
        fputs(it + 4 < end ? "," : "", json);
    }
    fputs("]}", json);
    fclose(json);
    return (inforce_text){body, length};
}

static void write_changes(void) {
    const char *urls[8];
    inforce_admin admin = {.urls = urls, .token = words[2].bytes, .timeout_ms = number(words[1])};
    for (char *rest = (char *)words[3].bytes; rest;)
        urls[admin.url_count++] = strsep(&rest, ",");
    inforce_text request =
        make_request("\"reason\":\"conformance\",\"refuse\":[\"unknown_subject\",\"lifts_lockout\"]");
    inforce_receipt receipt;
    inforce_error error;
    inforce_findings found = {0};
    inforce_status status = is(words[3], "fake") ? inforce_fake_write(fake, request, &receipt, &found, &error)
                            : *store ? inforce_write_with_findings(&admin, request, &receipt, &found, &error)
                                     : inforce_write(&admin, request, &receipt, &error);
    if (status == INFORCE_OK)
        printf("in_force %" PRIu64 " %s %s", receipt.position, receipt.token, found.created);
    else
        printf("%s %s", KINDS[status], error.reason);
    inforce_free_findings(&found);
    free((char *)request.bytes);
}

/* The reply's JSON, with one more member for the fields of the struct. */
static void print_findings(const inforce_findings *it) {
    const char *verdict = it->verdict ? "verified" : it->access_remains ? "access_remains" : "unverified";
    printf("{\"summary\":{\"verdict\":\"%s\",\"receipt_unavailable\":%d,\"changed\":%zu,\"unchanged\":%zu,"
           "\"still_allowed\":%zu,\"still_denied\":%zu,\"now_allowed\":%zu,\"people_reached\":%zu,"
           "\"reached_nobody\":%zu,\"unchecked\":%zu},%s",
           verdict, it->unavailable, it->changed, it->unchanged, it->still_allowed,
           it->still_denied, it->now_allowed, it->people_reached, it->reached_nobody, it->unchecked,
           it->json + 1);
}

static void receipt(void) {
    inforce_admin admin = {.urls = &words[3].bytes, .url_count = 1, .token = words[2].bytes};
    inforce_text request = make_request(is(words[1], "dry")     ? "\"dry_run\":true"
                                        : is(words[1], "waive") ? "\"waive\":[\"lifts_lockout\"]"
                                                                : "\"dry_run\":false");
    inforce_findings found = {0};
    inforce_status status = is(words[3], "fake") ? inforce_fake_write(fake, request, NULL, &found, NULL)
                                                 : inforce_write_with_findings(&admin, request, NULL, &found, NULL);
    if (status == INFORCE_OK)
        print_findings(&found);
    inforce_free_findings(&found);
    free((char *)request.bytes);
}

static void control(void) {
    inforce_status status = INFORCE_OK;
    inforce_error error;
    inforce_question grant = {words[2], words[3], words[4]};
    if (is(words[1], "refuse"))
        status = inforce_fake_refuse(fake, words[2].bytes, &error);
    else if (is(words[1], "recover"))
        inforce_fake_recover(fake);
    else if (is(words[1], "advance"))
        status = inforce_fake_advance(fake, atoll(words[2].bytes), &error);
    else
        status = inforce_fake_set(fake, grant, is(words[1], "grant"), &error);
    if (status == INFORCE_OK)
        printf("done");
    else
        printf("%s %s", KINDS[status], error.reason);
}

static void *repeat(void *unused) {
    for (uint32_t round = number(words[1]); round > 0; round--)
        check(words + 2);
    return unused;
}

static void threads(void) {
    pthread_t all[THREADS];
    for (int i = 0; i < THREADS; i++)
        pthread_create(&all[i], NULL, repeat, NULL);
    for (int i = 0; i < THREADS; i++)
        pthread_join(all[i], NULL);
}

/* An event loop with a timer. It repeats the replies that are alike. */
static void crowd(void) {
    inforce_question question = {words[2], words[3], words[4]};
    inforce_demand demand = {.wait_ms = INFORCE_NON_BLOCKING};
    inforce_began waiting[MAX_QUESTIONS] = {0};
    int ticks = 0;
    for (size_t count = number(words[1]); count > 0; ticks++, usleep(count ? 1000 : 0))
        for (size_t i = count; i-- > 0;) {
            inforce_decision it;
            inforce_error error;
            inforce_status status =
                inforce_attempt(cache, &question, 1, &demand, &waiting[i], &it.allowed, &it.position, &error);
            if (status == INFORCE_OK)
                printf("%s %" PRIu64 "\t", it.allowed ? "allow" : "deny", it.position);
            else if (strcmp(error.reason, "unconfirmed") == 0)
                continue;
            else
                printf("%s %s\t", KINDS[status], error.reason);
            waiting[i] = waiting[--count];
        }
    printf("%d", ticks);
}

static void fork_child(void) {
    int status;
    pid_t child = fork();
    if (child == 0)
        printf("child");
    else if (waitpid(child, &status, 0) == child && status == 0)
        printf("parent");
}

static void timed(void) {
    inforce_question questions[MAX_QUESTIONS];
    size_t count = triples(words + 2, questions), allowed = 0;
    inforce_decision decision;
    struct timespec began, ended;
    clock_gettime(CLOCK_MONOTONIC, &began);
    for (uint32_t round = number(words[1]); round > 0; round--) {
        inforce_cache *own = is(words[0], "requests") ? inforce_for_request(cache) : NULL;
        for (size_t i = 0; i < count; i++)
            if (inforce_check(own ? own : cache, questions[i], NULL, &decision, NULL) == INFORCE_OK)
                allowed += decision.allowed;
        inforce_close(own);
    }
    clock_gettime(CLOCK_MONOTONIC, &ended);
    printf("%zu %ld", allowed, (ended.tv_sec - began.tv_sec) * 1000000000 + ended.tv_nsec - began.tv_nsec);
}

static void split(char *line) {
    inforce_text *next = words;
    for (char *rest = strsep(&line, "\n"); rest;) {
        char *word = strsep(&rest, "\t");
        *next++ = inforce_text_of(word);
        for (; *word; word++)
            *word = *word == '^' ? '\0' : *word == '~' ? '\xff' : *word;
    }
    end = next;
}

static inforce_cache *open_cache(const char *path) {
    inforce_text urls[8];
    inforce_options options = {.path = inforce_text_of(*path ? path : NULL),
                               .grace_ms = getenv("GRACE_MS") ? atoi(getenv("GRACE_MS")) : 0,
                               .fallback = urls,
                               .token = inforce_text_of(getenv("FALLBACK_TOKEN")),
                               .ca_file = inforce_text_of(getenv("FALLBACK_CA")),
                               .decision_log = inforce_text_of(getenv("DECISION_LOG"))};
    for (char *rest = getenv("FALLBACK"); rest;)
        urls[options.fallback_count++] = inforce_text_of(strsep(&rest, ","));
    return inforce_open_with(&options, NULL);
}

int main(int argc, char **argv) {
    char *line = NULL;
    size_t room = 0;
    fake = inforce_fake_new();
    cache = strcmp(argv[argc - 1], "fake") ? open_cache(argv[argc - 1]) : inforce_fake_cache(fake);
    while (getline(&line, &room, stdin) > 0 && strcmp(line, "exit\n") != 0) {
        split(line);
        if (is(words[0], "write"))
            write_changes();
        else if (is(words[0], "store"))
            choose();
        else if (is(words[0], "request"))
            request();
        else if (is(words[0], "linked"))
            linked();
        else if (is(words[0], "plan"))
            plan();
        else if (is(words[0], "receipt"))
            receipt();
        else if (is(words[0], "fake"))
            control();
        else if (is(words[0], "threads"))
            threads();
        else if (is(words[0], "crowd"))
            crowd();
        else if (is(words[0], "fork"))
            fork_child();
        else if (is(words[0], "time") || is(words[0], "requests"))
            timed();
        else
            check(words);
        puts("");
        fflush(stdout);
    }
    inforce_close(cache);
    inforce_fake_free(fake);
    free(line);
}
