//! A route's path, such as `/wards/{ward}/{*rest}`, and the resource that is made from its parts.

use unicase::UniCase;

use crate::path::decode;

#[derive(Debug)]
pub(super) struct Pattern(Vec<Segment>);

/// From the narrowest to the widest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Segment {
    Literal(String),
    One(String),
    /// Any number of segments, including none.
    Rest(String),
}

#[derive(Debug)]
pub(super) struct Template(Vec<Piece>);

#[derive(Debug)]
enum Piece {
    Text(String),
    Segment(usize),
    SegmentsFrom(usize),
}

impl Pattern {
    pub(super) fn parse(path: &str) -> Result<Self, String> {
        if !path.starts_with('/') {
            return Err("a path starts with `/`".into());
        }
        let mut pattern = Self(Vec::new());
        for text in path.strip_suffix('/').unwrap_or(path).split('/').skip(1) {
            let segment = Segment::parse(text)?;
            if let Some(Segment::Rest(name)) = pattern.0.last() {
                return Err(format!("`{{*{name}}}` must end the path"));
            }
            if let Segment::One(name) | Segment::Rest(name) = &segment
                && pattern.piece(name).is_some()
            {
                return Err(format!("the path has `{name}` twice"));
            }
            pattern.0.push(segment);
        }
        Ok(pattern)
    }

    /// Of two patterns that match a path, the narrower has the lesser shape.
    pub(super) fn shape(&self) -> Vec<Segment> {
        let shape = |segment: &Segment| match segment {
            Segment::Literal(text) => Segment::Literal(UniCase::new(text).to_folded_case()),
            Segment::One(_) => Segment::One(String::new()),
            Segment::Rest(_) => Segment::Rest(String::new()),
        };
        self.0.iter().map(shape).collect()
    }

    pub(super) fn matches(&self, path: &[String], is_same: impl Fn(&str, &str) -> bool) -> bool {
        let mut path = path.iter();
        for segment in &self.0 {
            match (segment, path.next()) {
                (Segment::Rest(_), _) => return true,
                (Segment::One(_), Some(_)) => {}
                (Segment::Literal(wanted), Some(given)) if is_same(wanted, given) => {}
                _ => return false,
            }
        }
        path.next().is_none()
    }

    pub(super) fn template(&self, text: &str) -> Result<Template, String> {
        let unpaired = || "the resource has a brace without its partner".to_owned();
        let literal = |text: &str| match text.contains('}') {
            true => Err(unpaired()),
            false => Ok(Piece::Text(text.to_owned())),
        };
        if text.is_empty() {
            return Err("the resource is empty".into());
        }
        let mut parts = text.split('{');
        let mut pieces = vec![literal(parts.next().unwrap_or_default())?];
        for part in parts {
            let (name, after) = part.split_once('}').ok_or_else(unpaired)?;
            let piece = self.piece(name.strip_prefix('*').unwrap_or(name));
            pieces.push(piece.ok_or_else(|| format!("the path has no `{{{name}}}`"))?);
            pieces.push(literal(after)?);
        }
        Ok(Template(pieces))
    }

    fn piece(&self, wanted: &str) -> Option<Piece> {
        self.0.iter().enumerate().find_map(|(at, segment)| match segment {
            Segment::One(name) if name == wanted => Some(Piece::Segment(at)),
            Segment::Rest(name) if name == wanted => Some(Piece::SegmentsFrom(at)),
            _ => None,
        })
    }
}

impl Segment {
    fn parse(text: &str) -> Result<Self, String> {
        let is_name = |it: &&str| {
            !it.is_empty() && it.chars().all(|it| it.is_alphanumeric() || "_-".contains(it))
        };
        let name = |opening| text.strip_prefix(opening)?.strip_suffix('}').filter(is_name);
        if let Some(name) = name("{*") {
            Ok(Self::Rest(name.into()))
        } else if let Some(name) = name("{") {
            Ok(Self::One(name.into()))
        } else if !is_plain(text) {
            Err(format!(
                "{text:?} must be plain text, or a whole `{{name}}` or `{{*name}}`; \
                 percent-encode a sign that is meant as text, as in `%24` for `$`"
            ))
        } else {
            let encoded = percent_encoding::utf8_percent_encode(text, percent_encoding::CONTROLS);
            decode(&encoded.to_string()).map(Self::Literal).map_err(|why| why.to_string())
        }
    }
}

/// Whether no framework takes it for a placeholder. As text, such a segment would match no request, and
/// leave its pages to a wider route.
fn is_plain(text: &str) -> bool {
    let is_text = |it: char| !it.is_ascii_punctuation() || "-._~%!&'+,=@".contains(it);
    text.chars().all(is_text) && !text.starts_with('@') && !text.contains("...")
}

impl Template {
    /// `path` must match the pattern that this was made with.
    pub(super) fn fill(&self, path: &[String]) -> String {
        let mut resource = String::new();
        for piece in &self.0 {
            match piece {
                Piece::Text(text) => resource += text,
                Piece::Segment(at) => resource += &path[*at],
                Piece::SegmentsFrom(at) => resource += &path[*at..].join("/"),
            }
        }
        resource
    }
}
