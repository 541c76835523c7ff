//! Departments, professors, students and what they publish.

use crate::plan::kind::Kind;
use crate::term::Namespace::{self, Accession, Serial};
use crate::term::{self, LABEL, Lines, TYPE, Term};
use crate::triples::record::Record;

const SCHOOL: Namespace = Accession("https://www.universities.example/organisation/school/");
const UNIVERSITY: Namespace = Accession("https://www.universities.example/organisation/");
const COURSE: Namespace = Serial("https://www.universities.example/catalogue/course/C");

const DEPARTMENTS_PER_SCHOOL: u64 = 6;
const SCHOOLS_PER_UNIVERSITY: u64 = 5;
const COURSES_PER_PROFESSOR: u64 = 2;

pub fn department(record: &mut Record, out: &mut Lines) {
    let (department, seed) = (record.name(), record.graph.seed);
    let school = record.index / DEPARTMENTS_PER_SCHOOL;
    out.add(department, TYPE, iri!(v:Department));
    out.add(department, LABEL, record.phrase(3));
    out.add(department, iri!(v:partOf), SCHOOL.name(seed, school));
    // A school's first department introduces it; the others have partners instead.
    if record.index.is_multiple_of(DEPARTMENTS_PER_SCHOOL) {
        let university = UNIVERSITY.name(seed, school / SCHOOLS_PER_UNIVERSITY);
        out.add(SCHOOL.name(seed, school), iri!(v:partOf), university);
    } else {
        out.add(department, iri!(v:collaboratesWith), record.popular(Kind::Department, 1));
    }
}

pub fn professor(record: &mut Record, out: &mut Lines) {
    let (professor, seed) = (record.name(), record.graph.seed);
    let office = ("_:office", record.index, "");
    let ranks = [iri!(v:Lecturer), iri!(v:AssociateProfessor), iri!(v:FullProfessor)];
    let posts = [iri!(v:worksFor), iri!(old:employer), iri!(v:headOf)];
    let course = record.index * COURSES_PER_PROFESSOR + record.rng.below(COURSES_PER_PROFESSOR);
    out.add(professor, TYPE, record.rng.choose(&ranks));
    out.add(professor, iri!(old:fullName), record.proper_name());
    out.add(professor, iri!(v:researcherId), researcher_id(seed, record.index));
    out.add(professor, record.rng.choose(&posts), record.any(Kind::Department));
    out.add(professor, iri!(v:teaches), COURSE.name(seed, course));
    out.add(professor, iri!(v:office), office);
    out.add(office, LABEL, record.proper_name());
}

/// The inverse-functional key of a professor.
pub fn researcher_id(seed: u64, professor: u64) -> impl Term {
    ("\"0000-0002-", term::Accession { index: professor, key: seed }, "\"")
}

pub fn student(record: &mut Record, out: &mut Lines) {
    let student = record.name();
    let levels = [iri!(v:Undergraduate), iri!(v:MastersStudent), iri!(v:DoctoralStudent)];
    let courses = record.tonight(Kind::Professor).end * COURSES_PER_PROFESSOR;
    let course = COURSE.name(record.graph.seed, record.rng.zipf(courses, 1));
    out.add(student, TYPE, iri!(v:Student));
    out.add(student, TYPE, record.rng.choose(&levels));
    out.add(student, iri!(v:name), record.proper_name());
    out.add(student, iri!(v:enrolledIn), record.popular(Kind::Department, 2));
    out.add(student, iri!(v:takesCourse), course);
}

pub fn publication(record: &mut Record, out: &mut Lines) {
    let publication = record.name();
    let genres = [iri!(v:JournalArticle), iri!(v:Preprint), iri!(v:Review), iri!(v:Thesis)];
    out.add(publication, TYPE, iri!(v:Publication));
    out.add(publication, TYPE, record.rng.choose(&genres));
    out.add(publication, iri!(v:title), record.phrase(11));
    // The inverse makes authors hub subjects, as large as the largest panel.
    out.add(publication, iri!(v:author), record.popular(Kind::Professor, 4));
}
