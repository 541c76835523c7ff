//! Riders: ports that travel with the next exchange, whichever step ends that. They cost no trip of their own.
//!
//! A rider's messages carry its number beside their channel, so it may use the same channels as that step, or as another rider.

use std::{cell::Cell, rc::Rc};

use super::{Exchange, Inbox, Port, message::CHANNEL_BITS};

type Slot = Rc<Cell<Option<Inbox>>>;

/// A port that has been [sent ahead](Exchange::send_ahead), and brings a `T`.
#[must_use]
pub(crate) struct Rider<T> {
    brought: Slot,
    receive: Box<dyn FnOnce(&mut Inbox) -> T>,
}

/// The riders of the present exchange.
#[derive(Default)]
pub(super) struct Riders {
    /// Each with the number of its votes.
    waiting: Vec<(Slot, usize)>,
    /// What is added to the channels of the messages that are being sent.
    pub tag: u32,
}

impl Riders {
    /// Takes their parts out of all that the exchange has brought.
    pub fn hand_out(&mut self, inbox: &mut Inbox) {
        for (number, (slot, votes)) in (1..).zip(self.waiting.drain(..)) {
            slot.set(Some(inbox.take_rider(number, votes)));
        }
    }
}

impl Exchange<'_> {
    /// Has all that `send` sends travel with the next exchange, and the port that it returns too. It must not end an exchange itself.
    pub fn send_ahead<P: Port + 'static>(&mut self, send: impl FnOnce(&mut Self) -> P) -> Rider<P::Output> {
        let (number, votes) = (self.number, self.votes.0.len());
        let tag = (self.riders.waiting.len() as u64 + 1) << CHANNEL_BITS;
        self.riders.tag = tag.try_into().expect("an exchange has few riders");
        let mut port = send(self);
        port.close(self);
        assert_eq!(self.number, number, "an exchange ended while a rider was being sent");
        let brought = Slot::default();
        self.riders.tag = 0;
        self.riders.waiting.push((brought.clone(), self.votes.0.len() - votes));
        Rider { brought, receive: Box::new(|inbox| port.receive(inbox)) }
    }

    /// What the `rider` has brought. Takes an exchange if there has been none since it was sent.
    #[track_caller]
    pub fn collect<T>(&mut self, rider: Rider<T>) -> T {
        if self.riders.waiting.iter().any(|(slot, _)| Rc::ptr_eq(slot, &rider.brought)) {
            self.complete(());
        }
        let mut inbox = rider.brought.take().expect("its exchange is over");
        let output = (rider.receive)(&mut inbox);
        assert!(inbox.is_empty(), "a message was sent on a channel that is not among the rider's ports");
        output
    }
}
