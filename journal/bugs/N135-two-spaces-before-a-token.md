# N135. A good token got 401 if two spaces came before it

**Showed.** At a real cell, an order with two spaces after `Bearer` got 401, which is final. RFC 9110 and RFC 6750 allow one or more.

**Cause.** The second space was taken for a part of the token.

**Fix.** The spaces are passed over, at every HTTP door.

**Test.** `TestAGoodTokenIsTakenHoweverManySpacesComeBeforeIt`.

**Cost.** None.

**Reviewed.** A second model checked that every HTTP door, and each line of a stream, reads its token in this one place, and ran the test.

A third model sent seven spellings of the header to a real cell, for a `PUT`, a stream, a FHIR create and the console. Two or five spaces, and spaces after the token, were taken at all four. A tab, no space, another scheme or another word got 401.
