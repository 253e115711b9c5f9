# S7. A stream that was not read held gigabytes

**Showed.** `stream-that-is-not-read-holds-gigabytes.py`. Four streams with ids of 65,000 letters took a replica to 2,219 MiB.

**Cause.** A line's hospital and id were copied whole before they were checked, and kept until its answer was written. The gate was told of 4 KiB.

**Fix.** Only 65 bytes of each are kept, which shows that it is too long. An application's own refusal may quote the body, so that is cut to 1 KiB. The peak is now 193 MiB.

**Test.** `TestLongNamesAreNotKeptWhileTheirAnswersWait`.

**Cost.** None.

**Reviewed.** A second model read what a line keeps, ran no further case, and found nothing.
