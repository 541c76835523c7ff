//! Finds which of the nodes that would be an erased person's are somebody else's too, and gives the verdict.

use std::collections::BTreeMap;

use hashbrown::HashSet;

use super::spreading::{Barriers, Case, Role, Spread};
use super::wants::Need;
use super::{
    Answer, Asker, Belonging, Class, Doubt, Finding, Known, Unsettled, Verdict, Wants, is_blank, is_literal,
};

impl Belonging {
    /// Says whose the nodes of its rows are.
    pub fn judge(&self, known: &impl Known, asker: Asker) -> Verdict<'_> {
        let (case, mut barriers) = (Case::new(self.graph(), known, asker), Barriers::new());
        // What a barrier spares is somebody else's, and may share further nodes.
        let spread = loop {
            let (spread, before) = (case.spread(&barriers), barriers.len());
            for (node, doubt) in case.doubts(&spread) {
                barriers.entry(node).or_insert(doubt);
            }
            if barriers.len() == before {
                break spread;
            }
        };
        Verdict {
            theirs: case.theirs(&spread, &barriers),
            unsettled: case.unsettled(&spread, &barriers),
            wants: case.wants(&spread, &barriers),
        }
    }
}

impl<'a> Case<'a, '_> {
    fn doubts(&self, spread: &Spread) -> Barriers {
        let (of_others, mut doubts) = (self.of_others(spread), Barriers::new());
        for &(node, role, _) in spread.held.iter().filter(|it| it.1 != Role::Person) {
            let steps = match role {
                Role::Waypoint(step) => step as usize..=step as usize,
                _ => 0..=usize::MAX,
            };
            let path = of_others.range((node, *steps.start())..=(node, *steps.end())).next().map(|it| *it.1);
            let is_strongest = spread.roles(node).next() == Some(role);
            let doubt = match (path, role) {
                (Some(row), _) => Some((Doubt::Shared, row)),
                _ if !is_strongest => None,
                (_, Role::Alias | Role::Taken) => {
                    self.own_life(spread, node, role).map(|it| (Doubt::Shared, it))
                }
                (_, Role::Led) if self.presumed.contains(&node) => {
                    self.own_life(spread, node, role).map(|it| (Doubt::Shared, it))
                }
                (_, Role::Below) => {
                    self.graph.at(2, node).find(|it| !spread.goes(it[0])).map(|it| (Doubt::Unclear, it))
                }
                _ => None,
            };
            doubts.extend(doubt.map(|it| ((node, role.class()), it)));
        }
        doubts
    }

    /// For a `node` that no path has led to: a row which shows that it may be somebody else. That is so if a path begins at it. And an
    /// answer that was given for other nodes does not take one that the cluster has already.
    fn own_life(&self, spread: &Spread, node: u32, role: Role) -> Option<[u32; 3]> {
        let is_apart = |to| spread.roles(to).all(|it| it == Role::Below);
        let is_old = role == Role::Taken && self.graph.old.contains(&node);
        let path = self.onward(node, None).find(|it| is_apart(it.1)).map(|it| it.2);
        path.or(self.graph.around(node).next().filter(|_| is_old))
    }

    fn theirs(&self, spread: &Spread, barriers: &Barriers) -> Vec<Finding<'a>> {
        let findings = spread.held.iter().filter_map(|&(node, role, owner)| {
            let is_shared = barriers.get(&(node, role.class())).is_some_and(|it| it.0 == Doubt::Shared);
            let known = self.known.get(&(node, role.class(), owner));
            let settles = is_shared && known == Some(&false) && self.takes(owner, &Doubt::Shared);
            let class = match role {
                Role::Person => Class::Person,
                Role::Waypoint(step) => Class::Waypoint(self.steps.0[step as usize].text.clone()),
                _ => Class::Record,
            };
            let (term, is_shared) = (self.graph.text(node), is_shared && self.takes(owner, &Doubt::Shared));
            let is_presumed = self.asker == Asker::Write
                && class == Class::Record
                && matches!(spread.roles(node).next(), Some(Role::Alias | Role::Taken));
            (known.is_none() || settles).then(|| Finding {
                term,
                class,
                owner: self.owners[owner as usize].0,
                is_shared,
                is_presumed,
            })
        });
        let is_alone = |&&([_, predicate, value], _): &&([u32; 3], u32)| {
            self.graph.at(2, value).all(|it| it[1] != predicate || spread.goes(it[0]))
        };
        let keys = spread.new_keys.iter().filter(is_alone).map(|&([_, predicate, value], owner)| Finding {
            term: self.graph.text(value),
            class: Class::Key(String::from_utf8_lossy(self.graph.text(predicate)).into_owned()),
            owner: self.owners[owner as usize].0,
            is_shared: false,
            is_presumed: true,
        });
        let mut all = Vec::from_iter(findings.chain(keys));
        all.sort_unstable();
        all.dedup();
        all
    }

    fn unsettled(&self, spread: &Spread, barriers: &Barriers) -> Vec<Unsettled<'a>> {
        let persons =
            self.known.keys().filter(|it| it.1 == Role::Person).map(|it| (it.2, self.graph.text(it.0)));
        let (persons, mut all) =
            (BTreeMap::from_iter(persons.filter(|it| !is_literal(it.1))), BTreeMap::new());
        let mut note = |node: u32, owner: u32, doubt: Doubt, row: Option<[u32; 3]>| {
            let (term, row) = (self.graph.text(node), row.map(|it| it.map(|at| self.graph.text(at))));
            let person = persons.get(&owner).copied();
            all.entry((node, owner)).or_insert(Unsettled {
                doubt,
                term,
                person,
                owner: self.owners[owner as usize].0,
                row,
            });
        };
        spread
            .disputed
            .iter()
            .for_each(|(&(node, owner), (doubt, row))| note(node, owner, doubt.clone(), *row));
        for &(node, role, owner) in self.known.keys() {
            let is_settled = self.known.range((node, role, 0)..=(node, role, u32::MAX)).any(|it| *it.1);
            if let Some((doubt, row)) = barriers.get(&(node, role))
                && !is_settled
                && !self.takes(owner, doubt)
            {
                note(node, owner, Doubt::Blocked, Some(*row));
            }
        }
        for &(node, role, owner) in spread.barred.iter().filter(|it| self.answer(it.2) != Some(Answer::Keep))
        {
            let (doubt, row) = &barriers[&(node, role.class())];
            note(node, owner, doubt.clone(), Some(*row));
        }
        for (&(node, owner), &link) in spread.linked.iter().filter(|it| self.answer(it.0.1).is_none()) {
            if !spread.goes(node) && self.further_row(spread, node).is_some() {
                note(node, owner, Doubt::Unclear, Some(link));
            }
        }
        let mut all = Vec::from_iter(all.into_values());
        all.sort_unstable();
        all
    }

    fn wants(&self, spread: &Spread, barriers: &Barriers) -> Wants {
        let (mut wants, mut traced, mut behind) = (Wants::along(&self.steps), HashSet::new(), Vec::new());
        let text = |at| self.graph.text(at);
        // None of those has shown the node to be somebody else's, but they may have filled a sample.
        let rows_to = |node: u32| {
            let leads_to_it = |row: &[u32; 3]| {
                (row[2] == node && is_blank(text(node))) || self.steps_of(*row).any(|it| it.1[1] == node)
            };
            self.graph.around(node).filter(leads_to_it).count()
        };
        for &(node, role, _) in &spread.held {
            let is_open = role != Role::Person && !barriers.contains_key(&(node, role.class()));
            if self.asker == Asker::Erasure || !self.is_known(node, role.class()) {
                let need = if role == Role::Person { Need::EVERY } else { Need::ONWARD };
                wants.add(text(node), if is_open { need.over(rows_to(node)) } else { need });
            }
            behind.extend(is_open.then_some(node));
        }
        // A step that leads to one of theirs may be the end of somebody else's path.
        while let Some(node) = behind.pop() {
            let steps = self.graph.around(node).flat_map(|row| self.steps_of(row));
            let later = steps
                .filter(|(step, [_, to])| *to == node && self.steps.before(*step).any(|it| it.is_some()));
            for from in later.map(|(_, [from, _])| from).chain(self.aliases(node).map(|it| it.0)) {
                if !spread.has(from) && traced.insert(from) {
                    wants.add(text(from), Need::LINKS.over(rows_to(from)));
                    behind.push(from);
                }
            }
        }
        for (&(node, _), &[subject, predicate, _]) in &spread.linked {
            for name in self.aliases(node).map(|it| it.0).chain([node]).filter(|it| !spread.is_person(*it)) {
                let going = self.graph.around(name).filter(|it| !spread.stays(*it)).count();
                wants.add(text(name), Need::SAMPLES.over(going));
                if subject != node {
                    wants.add_claim(text(predicate), text(name));
                }
            }
        }
        for &([_, predicate, value], _) in &spread.new_keys {
            wants.add(text(value), Need::SAMPLES);
            wants.add_claim(text(predicate), text(value));
        }
        let begun = self
            .begun
            .keys()
            .filter(|it| !self.is_known(**it, Role::Person) && !self.is_known(**it, Role::Led));
        begun.for_each(|node| wants.add(text(*node), Need::SAMPLES));
        wants
    }
}
