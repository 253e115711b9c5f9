# N2700. A spare left a stream with no answer

**Showed.** In `heal-returns`, each line that was sent over HTTP/1.1 on a stream to a spare timed out. All other requests got 503 at once.

**Cause.** To keep a connection, net/http reads the whole body before it sends a refusal, and a stream's body does not end. A replica's door knew that, and the spare's did not.

**Fix.** The spare closes a stream's connection as a replica does. A first fix closed every connection, which cost a client a handshake for each 503.

**Test.** `TestASpareRefusesAStreamThatIsStillOpen`.
