# Ending a round

## The problem
With 200 workers a round can look empty while its only triple is on a slow link. And timely has no back-pressure, so a round that
derives billions of triples can fill a receiver's memory.

## Options
- *The loop inside the dataflow*, with a feedback edge and an operator for each step. That is timely's own style, and lets rounds
  overlap. But each step becomes a state machine, and a checkpoint has to cut through them all.
- *The dataflow as an exchange*, and the loop as plain code that sends and then meets the others. Rounds cannot overlap, but the
  algorithm reads from top to bottom, and between two rounds the segments are the whole state.

We built the second. A timestamp is an exchange and a wave within it. A worker that has sent 16 MB starts a new wave, and waits if it
is three ahead of the frontier; one that has finished moves to the next exchange and so holds nobody back. What arrives beyond a
budget waits in a file. (Since then the window has grown, and envelopes travel differently: see [exchange.md](exchange.md).)

The second check rides on the last message from each worker to each other, together with its votes. It costs no exchange, and all
workers see the same sums, so nobody has to announce a decision.

## Checked
`engine/tests/network.rs` derives one triple a round over a link that is 80 ms late, and the planted bug `message-in-flight` drops the
candidates of one envelope in each exchange.

## A mistake
A timely worker made without a timer never parks, whatever it is asked. For the first quarter of an hour every waiting worker spun,
which no test noticed. It was found because a tiny job took 7.7 s of CPU, and takes 1.2 s since.
