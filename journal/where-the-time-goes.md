# Where the time goes

## The question for a cluster
At the target's size, which part of a night is computing, and which is waiting, and for whom? The earlier trials had only means, and one machine's profile.
One machine cannot say: the tail comes from 48 unequal processors, and from exchanges with 47 partners.
