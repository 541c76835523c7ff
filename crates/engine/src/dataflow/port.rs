//! Ports: the typed parts of an exchange.
//!
//! | port | brings each worker |
//! |---|---|
//! | an [`Outbox`], or a [`Channel`] on which messages were [sent](Exchange::send) | what all workers sent it that way |
//! | [`Sum`], [`Any`] | the same number or flag, reduced over all workers |
//! | a tuple of ports | what each of them brings |

use super::{Arrivals, Channel, Exchange, Inbox, Item, Outbox};

/// What a worker gives to [`Exchange::complete`], and so the type of what it gets back.
pub(crate) trait Port: Sized {
    type Output;

    /// Sends whatever it still holds.
    fn close(&mut self, exchange: &mut Exchange);

    /// Takes its own part out of all that has arrived.
    fn receive(self, inbox: &mut Inbox) -> Self::Output;

    /// The same port, with `function` applied to what it brings.
    fn map<T>(self, function: impl FnOnce(Self::Output) -> T) -> impl Port<Output = T> {
        Map(self, function)
    }
}

impl<P> Port for Channel<P> {
    type Output = Arrivals<P>;

    fn close(&mut self, _: &mut Exchange) {}

    fn receive(self, inbox: &mut Inbox) -> Arrivals<P> {
        inbox.arrivals(self)
    }
}

impl<T: Item> Port for Outbox<T> {
    type Output = Arrivals<Vec<T>>;

    fn close(&mut self, exchange: &mut Exchange) {
        self.flush(exchange);
    }

    fn receive(self, inbox: &mut Inbox) -> Self::Output {
        inbox.arrivals(self.channel)
    }
}

/// Brings the sum of all workers' numbers. It costs no message, since it is added up on its way.
pub(crate) struct Sum(pub u64);

impl Port for Sum {
    type Output = u64;

    fn close(&mut self, exchange: &mut Exchange) {
        exchange.votes.0.push(self.0);
    }

    fn receive(self, inbox: &mut Inbox) -> u64 {
        inbox.sums.next().expect("a sum for each vote")
    }
}

/// Brings whether any worker has said yes.
pub(crate) struct Any(pub bool);

impl Port for Any {
    type Output = bool;

    fn close(&mut self, exchange: &mut Exchange) {
        Sum(self.0.into()).close(exchange);
    }

    fn receive(self, inbox: &mut Inbox) -> bool {
        Sum(0).receive(inbox) > 0
    }
}

struct Map<P, F>(P, F);

impl<P: Port, T, F: FnOnce(P::Output) -> T> Port for Map<P, F> {
    type Output = T;

    fn close(&mut self, exchange: &mut Exchange) {
        self.0.close(exchange);
    }

    fn receive(self, inbox: &mut Inbox) -> T {
        self.1(self.0.receive(inbox))
    }
}

macro_rules! tuples_are_ports {
    ($(($($port:ident $place:tt),*))*) => {$(
        #[allow(unused_variables, clippy::unused_unit, reason = "the empty tuple only waits")]
        impl<$($port: Port),*> Port for ($($port,)*) {
            type Output = ($($port::Output,)*);

            fn close(&mut self, exchange: &mut Exchange) {
                $(self.$place.close(exchange);)*
            }

            fn receive(self, inbox: &mut Inbox) -> Self::Output {
                ($(self.$place.receive(inbox),)*)
            }
        }
    )*};
}

tuples_are_ports!(() (A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4));
