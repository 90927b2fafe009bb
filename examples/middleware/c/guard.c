/* A CGI program that serves a chart only if REMOTE_USER may read the resource in PATH_INFO.
 * The web server signs people in, and sets INFORCE_CACHE. */

#include <inforce.h>
#include <stdio.h>
#include <stdlib.h>

static const char *judge(const inforce_cache *cache, const char *user, const char *resource) {
    inforce_question question = {inforce_text_of(user), inforce_text_of("read"),
                                 inforce_text_of(resource)};
    inforce_decision decision;
    switch (inforce_check(cache, question, NULL, &decision, NULL)) {
    case INFORCE_OK:
        return decision.allowed ? "Status: 200\n\nthe chart\n" : "Status: 403\n\n";
    case INFORCE_NOT_CURRENT:
        /* Not a denial: this server does not know, and another may. */
        return "Status: 503\nRetry-After: 1\n\n";
    case INFORCE_BAD_ARGUMENT:
        return "Status: 400\n\n";
    default:
        return "Status: 500\n\n";
    }
}

int main(void) {
    inforce_cache *cache = inforce_open(getenv("INFORCE_CACHE"));
    /* The request's checks share one proof that the cache is current, which begins here. */
    inforce_cache *request = inforce_for_request(cache);
    const char *path = getenv("PATH_INFO");
    printf("Content-Type: text/plain\n%s",
           judge(request, getenv("REMOTE_USER"), path && *path ? path + 1 : NULL));
    inforce_close(request);
    inforce_close(cache);
}
