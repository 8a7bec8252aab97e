# Where the time goes

## The question

With 8 of 25 validators frozen at a crest, a crowd of 150,000 lone clients holds, and one of 200,000 does not. What fills first, who opens the connections of the storm that follows, and when?
And how far is each phase of an epoch from the hardware's limit, at the target of 400,000?

One machine cannot say. The validators have 100 cores between them, the crowd needs 320 more to send on time, and the storm needs real loss and round trips.
