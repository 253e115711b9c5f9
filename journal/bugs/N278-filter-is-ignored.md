# N278. A filter that a route lacks is passed over

**Showed.** `/v1/export?state=rejected` answered 200 with dispensed orders, and `…/doses?drug=d0002` with other drugs' doses. By reading, `copies=yes` and `closed=1` meant false,
`/v1/doubts?system=cabnet` said that nothing was in doubt, and a parameter that was given twice lost its second value.

**Cause.** Each handler read the parameters that it knew. Only the two that place orders, and FHIR's searches, looked at the rest.

**Fix.** The table of routes names each one's parameters and their kinds, and the one function that dispatches a request checks the query first. So a new route refuses everything until it says otherwise.
The two checks in handlers are gone. A FHIR read now refuses as a create does.

**Weighed.** An application's own route could have been left open, since the library can't know what it reads, and one that reads a parameter now breaks until it names it. But then every application
would start with this bug, as the pharmacy's `doses` did. No document showed a route that reads its query, and the 400 names the parameter. So the default is to refuse.
`/healthz`, `/readyz`, `/metrics`, `/openapi.yaml` and FHIR's `metadata` still pass over a query: they filter nothing, and probes and browsers add their own.

**Test.** `TestAnswersAreAsOpenAPIDescribesThem` finds every route in the source, and sends each an unknown parameter. Also `TestAQueryHasOnlyItsRoutesParameters`, `TestARouteTakesOnlyTheParametersThatItNames` and `TestAReadTakesNoFilter`.

**Second review.** On real processes a second model tried 17 queries at the JSON and FHIR doors: unknown names, another case, a semicolon, a name with no value, bytes that are not UTF-8, and a misspelt system. Each got 400, and the documented ones got 200. Nothing was found.
