# The console guessed the instant of a repeated local time

**Found by** a model tester of the console. A fork at 01:30:15 on 2 November 2025 in New York used the first of its two occurrences, without
a warning. A reset did the same, and a time that the spring's change skips became an hour later.

**Cause.** `new Date` resolves both silently.

**Fix.** `parseLocalTime` tries the offsets of the day before and the day after, and accepts the time only if exactly one of them holds at the
resulting instant. The error names both instants, which `--timestamp` accepts.

**Test.** `console/tests/time-zones.test.js`.

**Cost.** In the console, a position in the repeated hour needs its LSN, which the history shows.
