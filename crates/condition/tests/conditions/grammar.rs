//! Random expressions and values, mostly well typed and often at the edges.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::Value;

/// Each parameter is named after the rule that yields its type.
pub(crate) const PARAMETERS: [(&str, &str); 12] = [
    ("b", "bool"),
    ("i", "int"),
    ("u", "uint"),
    ("f", "double"),
    ("s", "string"),
    ("p", "string"),
    ("d", "duration"),
    ("t", "timestamp"),
    ("a", "ipaddress"),
    ("l", "list<int"),
    ("m", "map<any"),
    ("x", "any"),
];

/// A letter, the leaves that `$` and that letter may become, and its other forms. Spaces divide
/// the choices, and `·` stands for a space within one.
const RULES: [(char, &str, &str); 19] = [
    (
        'b',
        "b b true false",
        "!$b ($b&&$b) ($b||$b) ($b?$b:$b) ($b$c$b) ($i$c$i) ($u$c$u) ($f$c$f) ($s$c$s) ($d$c$d) ($t$c$t) \
      ($i$c$i) ($i$c$x) ($x$c$x) ($x$c$x) ($x$c$f) ($u$c$x) ($i$c$f) ($a==$a) ($l==$l) ($m==$m) ($x==null) \
      ($i·in·$l) ($x·in·$l) ($s·in·$m) ($x·in·$x) has($m.a) has($x.a) bool($s) bool($x) ($x&&$b) ($b||$x) !$x \
      $s.contains($s) $s.startsWith($s) $s.endsWith($s) $x.contains($x) $s.matches(r'$r') $s.matches(r'^$r$r') \
      s.matches(p) s.matches(p) s.matches(p) s.matches(p) matches($s,r'$r') $a.in_cidr($n) $l.all(i,$b) $l.exists(i,$b) $l.exists_one(i,$b) \
      $m.exists(s,$b) $x.all(x,$b) (type($x)==type($x)) (type($x)==$y) ($x?$b:$b)",
    ),
    ('c', "== == != < <= > >=", ""),
    ('y', "int uint double string bool list map null_type type bytes", ""),
    (
        'i',
        "i i i 0 1 2 -1 7 0x10 9223372036854775807 -9223372036854775808 9007199254740993",
        "($i+$i) ($i-$i) ($i*$i) ($i/$i) ($i%$i) (-$i) size($s) $s.size() size($l) size($m) size($x) int($u) int($f) \
      int($s) int($t) int($d) int($x) $l[$i] $l[$x] $t.$g() $t.$g() $t.$g($z) $t.$g($z) $d.$g() ($b?$i:$i)",
    ),
    (
        'g',
        "getFullYear getMonth getDayOfYear getDayOfMonth getDate getDayOfWeek getHours getMinutes getSeconds getMilliseconds",
        "",
    ),
    (
        'z',
        "'UTC' 'Europe/Oslo' 'America/New_York' 'Australia/Lord_Howe' '+09:00' '-00:30' '5:7' '+24:00' '' 'Local' 'utc' s",
        "",
    ),
    (
        'u',
        "u u 0u 1u 2u 18446744073709551615u 9223372036854775808u",
        "($u+$u) ($u-$u) ($u*$u) ($u/$u) ($u%$u) uint($i) uint($f) uint($s) uint($x)",
    ),
    (
        'f',
        "f f 0.0 -0.0 1.0 0.5 -0.5 .1 1e308 9007199254740992.0 9223372036854775808.0 -9223372036854775808.0",
        "($f+$f) ($f-$f) ($f*$f) ($f/$f) (-$f) double($i) double($u) double($s) double($x)",
    ),
    (
        's',
        r#"s s s s s s '' 'a' "A" 'é' '1' '\n' '\x41' '\101' '\u00e9' '\xe9' '\U0001F600' r'\n' '''a'b''' '\"' "\'" '\`' '\?' r'\'"#,
        "($s+$s) string($i) string($u) string($b) string($f) string($d) string($t) string($x) string(bytes($s))",
    ),
    (
        'd',
        "d d duration('1h') duration('-1.5s') duration('0') duration('6months') duration('2562047h')",
        "duration($s) duration($x) duration($i) duration($d) ($d+$d) ($d-$d) ($t-$t) (-$d)",
    ),
    (
        't',
        "t t t timestamp('2027-01-04T11:00:00+09:00') timestamp('0001-01-01T00:00:00Z')",
        "timestamp($s) timestamp($i) timestamp($x) timestamp($t) ($t+$d) ($d+$t) ($t-$d)",
    ),
    ('a', "a a ipaddress('10.1.2.3') ipaddress('::ffff:10.1.2.3')", "ipaddress($s)"),
    (
        'n',
        "'10.0.0.0/8' '10.1.2.3/32' '10.0.0.0/08' '10.0.0.0/+8' '0.0.0.0/0' '::/0' '::ffff:10.0.0.0/104' '::ffff:0:0/90' s",
        "",
    ),
    ('l', "l l [] [1,2]", "[$i] [$i,$i] ($l+$l) $l.map(i,$i) $l.filter(i,$b) $l.map(i,$b,$i)"),
    ('m', "m m {} {'a':1}", "{'a':$x} {'a':$x,'b':$x} {'a':$x,'a':$x}"),
    (
        'x',
        "x x x m.a dyn(null) dyn(b'a')",
        "dyn($b) dyn($i) dyn($u) dyn($f) dyn($s) dyn($d) dyn($t) dyn($a) dyn($l) dyn($m) dyn([$x,$x]) $m[$s] $x[$x] $x.a \
      dyn({1:$x,2u:$x,true:$x}) dyn({1:$x,1u:$x}) dyn($x+$x) dyn($x-$x) dyn($x*$x) dyn($x/$x) dyn($x%$x) dyn(-$x) \
      dyn($m.map(s,$s)) dyn($x.filter(x,$b)) dyn($x.map(x,$x)) $m.?a.orValue($x)",
    ),
    (
        'r',
        r"a a A k 1 é . - ] } · \d \D \s \S \w \W \b \B \A \z \. \< \n \v \x41 \pL \Qa\E ^ $ (?i) (?s) (?m) (?x) (?U)",
        r"$r$r $r$r $r$r$r $r|$r ($r) (?:$r) (?i:$r) (?P<n>$r) $r$q ($r)$q [$k] [$k$k] [^$k$k] [$k$k$k] (?i)$r",
    ),
    ('q', "* + ? *? ** {2} {0} {1,} {1,2} {2,1} {,2} {01} {40} {1001} {", ""),
    ('k', r"a A k z 1 é - - . ^ ] [ && ~~ -- a-z Z-a \d \D \s \S \w \W \] \b [:alpha:]", ""),
];

/// A random sentence of the rule with that letter.
pub(crate) fn sentence(random: &mut StdRng, letter: char, depth: u32) -> String {
    let (_, leaves, forms) = RULES.into_iter().find(|it| it.0 == letter).unwrap();
    let is_leaf = depth == 0 || forms.is_empty() || letter != 'b' && random.random_ratio(1, 3);
    let choices = Vec::from_iter(if is_leaf { leaves } else { forms }.split_whitespace());
    let choice = choices.choose(random).unwrap().replace('·', " ");
    if is_leaf {
        return choice;
    }
    let mut parts = choice.split('$');
    let first = parts.next().unwrap().to_owned();
    parts.fold(first, |text, part| {
        let letter = part.chars().next().unwrap();
        text + &sentence(random, letter, depth - 1) + &part[1..]
    })
}

/// The name of a parameter, and the JSON of values for it. A few are of another type.
const VALUES: [(&str, &str); 12] = [
    ("b", "[true, false]"),
    (
        "i",
        r#"[0, 1, 2, -1, 3.0, "7", "+7", "1e3", "1.00000000000000001", 1800000000, 9007199254740993,
        "9007199254740993", "9223372036854775807", "-9223372036854775808"]"#,
    ),
    ("u", r#"[0, 1, 2, 7, "-0", "18446744073709551615", "9223372036854775808"]"#),
    (
        "f",
        r#"[0, -0.0, 1, 0.5, -0.5, 0.1, "0.1", "0.5", "1e-400", 1e308, 1e19, 9007199254740992.0]"#,
    ),
    (
        "d",
        r#"["0", "1h", "-1.5s", "90m", "1.5h", "1.001s", "0.333333333333333333h", "0.3333333333333333333h",
        ".29h", "1.m", "2562047h", "1us", "1d"]"#,
    ),
    (
        "t",
        r#"["2027-01-04T11:00:00+09:00", "2027-01-04T02:00:00Z", "2024-12-31T23:59:59.9999Z",
        "2027-03-28T01:30:00Z", "1969-12-31T23:59:59.5Z", "1890-07-01T00:00:00Z", "2099-07-01T12:00:00Z",
        "2150-07-01T12:00:00Z", "0001-01-01T00:00:00Z", "0000-06-01T00:00:00Z", "9999-12-31T23:59:59Z"]"#,
    ),
    ("a", r#"["10.1.2.3", "11.0.0.1", "::ffff:10.1.2.3", "::10.1.2.3", "::1", "fe80::1%eth0"]"#),
    ("l", "[[], [0], [1, 2], [2, 0, 1], [1, 1]]"),
    (
        "m",
        r#"[{}, {"a": 1}, {"a": null}, {"a": {"a": true}, "b": "a"}, {"a": [1], "b": 0, "": 2}]"#,
    ),
    (
        "x",
        r#"[null, true, false, 0, 1, 0.5, -1, "a", "1", "1h", [], [1, "a"], [[1]], {}, {"a": 1},
        {"a": 1, "b": true}]"#,
    ),
    (
        "s",
        r#"["", "a", "A", "aa", "a1", "k", "\u212a", "é", "É", "aéa", "z", "K", "😀", "\uffff", " ", "\u000b",
        "a\n", "\na", "-", ".", "]", "&", "<", "_", "ward-4.example"]"#,
    ),
    (
        "s",
        r#"["1", "+1", "-1", "01", "1.0", "1e3", "1e999", "1_0", "0x10", " 1", "inf", "NaN", "true", "T", "tRue",
        "1h", "6months", "1h 1m", "1e3s", "2027-01-04T11:00:00+09:00", "2027-01-04t02:00:00z",
        "2016-12-31T23:59:60Z", "2027-01-04T02:00:00.1234567891Z", "10.1.2.3", "10.0.0.0/8", "Asia/Tokyo",
        "-01:00"]"#,
    ),
];

/// A random value for the parameter with that name.
pub(crate) fn value(random: &mut StdRng, name: &str) -> Value {
    if name == "p" {
        return sentence(random, 'r', 3).into();
    }
    let rows = VALUES.iter().filter(|it| it.0 == name);
    let values = rows.flat_map(|it| serde_json::from_str::<Vec<Value>>(it.1).unwrap());
    values.choose(random).unwrap()
}
