//! What conditions come to, and what hostile ones cost.

mod grammar;
mod openfga;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use inforce_condition::{ContextError, Evaluator, check, fits, panics};
use inforce_model::{Condition, Context, Parameter, Unanswerable};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

/// musl's default for a thread, which is the smallest that a worker is likely to have.
const STACK_BYTES: usize = 128 << 10;

fn checked(parameters: &str, expression: &str) -> Result<(), String> {
    check(&[("c", Condition(&format!("{parameters}\n{expression}")))]).unwrap()
}

/// Evaluates on a small stack, whether or not the condition is valid.
fn unchecked(parameters: &str, expression: &str, context: &Value) -> Result<bool, Unanswerable> {
    let text = format!("{parameters}\n{expression}");
    let context: Context = context.to_string().parse().unwrap();
    let evaluate = move || Evaluator::new(&context).holds(Condition(&text), Context::EMPTY);
    thread::Builder::new().stack_size(STACK_BYTES).spawn(evaluate).unwrap().join().unwrap()
}

fn holds(parameters: &str, expression: &str, context: &Value) -> Result<bool, Unanswerable> {
    assert_eq!(checked(parameters, expression), Ok(()), "{expression}");
    unchecked(parameters, expression, context)
}

#[test]
fn every_type_takes_its_values() {
    for (kind, value, expression) in [
        ("bool", json!(true), "x"),
        ("string", json!("ward 4"), "x.startsWith('ward') && size(x) == 6 && x.contains(' ')"),
        ("string", json!("W-17"), r"x.matches('^(?i)w-\\d+$') && !matches(x, '^\\d')"),
        ("string", json!("ward-4.example"), r"x.matches(r'^[\w-.]+$') && x.matches('^[w&&a]{2}')"),
        ("string", json!("2027-01-04T11:00:00+09:00"), "timestamp(x).getHours() == 2"),
        ("string", json!("z"), "x.matches('(?i)[Z-a]') && !x.matches('(?i:a)|Z')"),
        ("int", json!(-3), "x == -3"),
        ("int", json!(3.0), "x == 3"),
        ("int", json!("9223372036854775807"), "x == 9223372036854775807"),
        ("uint", json!("1e3"), "x == 1000u"),
        ("double", json!(1), "x < 1.5"),
        ("double", json!("0.5"), "x == 0.5"),
        ("duration", json!("-1h30.5m"), "x == duration('-5430s')"),
        ("duration", json!("0"), "x == duration('0s')"),
        ("timestamp", json!("2026-01-01T01:00:00+02:00"), "x.getHours() == 23"),
        ("timestamp", json!("2026-07-01T10:00:00Z"), "x.getHours('Europe/Oslo') == 12"),
        (
            "timestamp",
            json!("2026-01-01T00:00:00Z"),
            "x + duration('1h') > timestamp('2026-01-01T00:59:59.9Z')",
        ),
        ("ipaddress", json!("10.1.2.3"), "x.in_cidr('10.1.0.0/16') && !x.in_cidr('10.2.0.0/16')"),
        (
            "ipaddress",
            json!("::ffff:10.1.2.3"),
            "x == ipaddress('10.1.2.3') && x.in_cidr('::ffff:10.0.0.0/104')",
        ),
        (
            "ipaddress",
            json!("2001:db8::1"),
            "x.in_cidr('2001:db8::/32') && !x.in_cidr('0.0.0.0/0')",
        ),
        (
            "list<string",
            json!(["a", "b"]),
            "'b' in x && x.all(it, it < 'c') && x.exists_one(it, it == 'a')",
        ),
        ("list<int", json!([1, "2", 3]), "x.filter(it, it > 1).map(it, it * 2) == [4, 6]"),
        ("list<ipaddress", json!(["10.0.0.1"]), "x.exists(it, it.in_cidr('10.0.0.0/8'))"),
        (
            "map<list<int",
            json!({"a": [1]}),
            "x['a'][0] == 1 && x.a == [1] && !has(x.b) && 'a' in x",
        ),
        ("any", json!({"a": [1, null]}), "x.a[0] == 1 && type(x.a[0]) == double && x.a[1] == null"),
    ] {
        let parameters = format!("x:{kind}");
        let context = json!({"x": value});
        assert_eq!(holds(&parameters, expression, &context), Ok(true), "{expression}");
        assert_eq!(holds(&parameters, &format!("!({expression})"), &context), Ok(false));
    }
}

/// Nodes judge tuples by these rules in the log, so no release may change them.
#[test]
fn a_value_of_another_type_is_an_error() {
    for (kind, values) in [
        ("bool", json!(["true", 1, null])),
        ("string", json!([1, ["a"]])),
        ("int", json!([1.5, "x", true, "9223372036854775808", 1e300, "NaN", 1_i64 << 53])),
        ("uint", json!([-1, "18446744073709551616"])),
        ("double", json!(["1.8e309", "inf", "NaN", "0.1", false])),
        (
            "duration",
            json!([
                1,
                "1",
                "",
                "-",
                "1d",
                "h",
                "1.2.3s",
                ".s",
                "2562048h",
                "1h-1m",
                "9".repeat(99) + "s"
            ]),
        ),
        (
            "timestamp",
            json!([
                0,
                "2026-01-01",
                "2026-01-01 00:00:00Z",
                "2026-01-01t00:00:00z",
                "2016-12-31T23:59:60Z"
            ]),
        ),
        ("ipaddress", json!(["10.0.0", "10.0.0.01", "10.0.0.0/8"])),
        ("list<int", json!([[1, "x"], {"a": 1}])),
        ("map<int", json!([[1], {"a": null}])),
    ] {
        for value in values.as_array().unwrap() {
            let parameters = format!("x:{kind}");
            let context = json!({"x": value});
            let mistyped = Err(Unanswerable::MistypedParameter(Parameter::new("x")));
            assert_eq!(holds(&parameters, "true", &context), mistyped, "{kind} {value}");
            let condition = format!("{parameters}\ntrue");
            assert_eq!(
                fits(Condition(&condition), &context.to_string()),
                Err(ContextError::Mistyped)
            );
        }
    }
}

#[test]
fn an_error_is_neither_true_nor_false() {
    let context = json!({"m": {"a": 1}, "s": "É", "ip": "10.0.0.1"});
    for expression in [
        "m.b == 1",
        "has(dyn(m).b.c)",
        "[1][-m.a] == 1",
        "m.a / 0 == 1",
        "9223372036854775807 + m.a > 0",
        "ip.in_cidr(s)",
        "timestamp(s) > timestamp(0)",
        "s.matches(s + '(')",
        "s.matches('(?i)e')",
        r"s.matches(s + '\\pL')",
        "duration(string(m.a) + 'months') > duration('0s')",
        "duration(string(m.a) + 'h') + duration('2562047h') > duration('0s')",
        "timestamp(m.a * 5000000000).getHours('Europe/Oslo') == 1",
    ] {
        for expression in [expression, &format!("!({expression})")] {
            let outcome = holds("m:map<int s:string ip:ipaddress", expression, &context);
            assert_eq!(outcome, Err(Unanswerable::ConditionFailed), "{expression}");
        }
    }
    let missing = Err(Unanswerable::MissingParameter(Parameter::new("y")));
    assert_eq!(holds("x:int y:int", "x == 1 || y == 1", &json!({"x": 1})), missing);
}

#[test]
fn an_invalid_expression_is_refused_with_a_reason() {
    for (expression, words) in [
        ("x <", "1:"),
        ("y < 1", "y"),
        ("x < 'a'", "overload"),
        ("x + 1", "bool"),
        ("dyn(x)", "bool"),
        ("x.in_cidr('10.0.0.0/8')", "in_cidr"),
        ("[x].map(a, {a: a}) == []", "literals"),
        ("[].all(a, a == x)", "`[]`"),
        ("x == 1 || x.all(a, true)", "a list or a map"),
        ("x == 1.5", "one type"),
        ("size(bytes(string(x))) == 1", "`bytes` is not supported"),
        ("string(double(x)) == '1'", "`string` takes no"),
        ("[ipaddress('::')] == [dyn(x)]", "mixed"),
        ("x < 1 || duration('6months') > duration('0s')", "6months"),
        (r"string(x).matches('\\pL')", "unsupported"),
        ("string(x).matches('(?i)é')", "ASCII"),
        ("ipaddress(string(x)).in_cidr('10.0.0.0/33')", "malformed"),
        ("timestamp(x).getHours('Europe/Olso') == 1", "Olso"),
    ] {
        let why = checked("x:int", expression).unwrap_err();
        assert!(why.contains("`c`") && why.contains(words), "{expression}: {why}");
    }
}

/// The checker's library takes the type of the other branch for that of the whole.
#[test]
fn dyn_lets_a_macro_go_through_what_may_be_a_list() {
    let range = "(b ? x.a : '')";
    assert!(checked("b:bool x:any", &format!("{range}.all(i, true)")).unwrap_err().contains("dyn"));
    assert_eq!(checked("b:bool x:any", &format!("dyn{range}.all(i, true)")), Ok(()));
}

/// Each way to nest, up to the longest expression. A fault here is a crash, or a test that never ends.
#[test]
fn no_nesting_overflows_a_small_stack_or_stalls_the_checker() {
    let shapes = [
        ["(", "x", ")"],
        ["!", "x", ""],
        ["!(", "x", ")"],
        ["-", "x", ""],
        ["[", "x", "]"],
        ["{1:", "x", "}"],
        ["dyn(", "x", ")"],
        ["x?x:", "x", ""],
        ["x&&(", "x", ")"],
        ["[x].all(x,", "x", ")"],
        ["[x].map(x,", "x", ")"],
        ["", "x", "+x"],
        ["", "x", "||x"],
        ["", "x", ".x"],
        ["", "x", "[0]"],
        ["", "x", ".map(x,[x,x])"],
        ["", "x", ".optMap(x,x)"],
        ["", "x", ".map(a,{a:a})"],
        ["[x].exists(a,x.map(b,", "x", ")==a)"],
        ["size([", "x", "]+[])"],
        ["(", "", ""],
    ];
    let mut answered = 0;
    let mut refused = 0;
    for [open, core, close] in shapes {
        for depth in (1..40).chain([100, 2_040 / (open.len() + close.len())]) {
            let expression = [&open.repeat(depth), core, &close.repeat(depth), "==x"].concat();
            answered += usize::from(unchecked("x:any", &expression, &json!({"x": true})).is_ok());
            refused += usize::from(checked("x:any", &expression).is_err());
        }
    }
    assert!(answered > 200 && refused > 200, "{answered} answered and {refused} refused");
    let deep = (0..16).fold(json!(1), |inner, _| json!([inner]));
    assert!(json!({"x": deep}).to_string().parse::<Context>().is_err());
    assert_eq!(holds("x:any", "x == x", &json!({"x": deep[0]})), Ok(true));
}

#[test]
fn hostile_work_runs_out_of_budget_and_no_operator_hides_that() {
    let context = json!({"l": Vec::from_iter(0..3_000), "s": "a".repeat(8_000)});
    let ten = "[0,1,2,3,4,5,6,7,8,9]";
    for expression in [
        "l.all(a, l.all(b, a + b >= 0))".to_owned(),
        "l.all(a, a in l)".to_owned(),
        "l.map(a, l) == []".to_owned(),
        "l.all(a, size(s + s) > 0)".to_owned(),
        format!("l.all(a, size('{}') > 0)", "a".repeat(1_900)),
        format!("{}true{}", format!("{ten}.all(a, ").repeat(9), ")".repeat(9)),
        format!("size([s]{}) > 0", ".map(a, a + a + a + a)".repeat(14)),
        format!("size([l]{}) > 0", ".map(a, [a, a, a, a])".repeat(14)),
        "s.matches('(a?){300}b')".to_owned(),
        "l.all(a, 'a'.matches('a{500}|a'))".to_owned(),
        "l.all(a, 'a'.matches(string(a) + '((a{99}){99}){99}') || true)".to_owned(),
        "l.all(a, l.all(b, timestamp(b).getHours('Asia/Tokyo') >= 0))".to_owned(),
        "l.all(a, l.all(b, b / 0 == 1 || true))".to_owned(),
    ] {
        let began = Instant::now();
        let outcome = holds("l:list<int s:string", &format!("{expression} || true"), &context);
        println!("{:>10.1?} {expression:.70}", began.elapsed());
        assert_eq!(outcome, Err(Unanswerable::TooComplex), "{expression}");
    }
    assert_eq!(holds("l:list<int", "l.map(a, a + 1).exists(a, a == 3000)", &context), Ok(true));
}

#[test]
fn a_tuples_value_is_never_replaced_by_the_callers() {
    let renamed = Condition("hour:int end:int\nhour < end");
    let outcome = Evaluator::new(r#"{"hour":9,"end":99}"#).holds(renamed, r#"{"until":5}"#);
    assert_eq!(outcome, Err(Unanswerable::UndeclaredParameter(Parameter::new("until"))));
}

/// To the engine, each capture group would cost memory for each state.
#[test]
fn a_pattern_takes_memory_in_proportion_to_what_it_pays() {
    let condition = Condition("s:string p:string\ns.matches(p)");
    for pattern in [
        format!("(?:{}){{0}}()a{{1000}}", "()".repeat(400)),
        format!("(?:{}){{0}}()a{{1000}}", "()".repeat(4_000)),
        format!("{}a{{1000}}", "(b?)".repeat(500)),
        format!("[{}]{{1000}}", r"\W".repeat(2_000)),
        "(((){10}){10}){10}".repeat(400),
    ] {
        let context = json!({"s": "x", "p": pattern}).to_string();
        let mut evaluator = Evaluator::new(&context);
        let heap = allocation_counter::measure(|| _ = evaluator.holds(condition, Context::EMPTY));
        assert!(heap.bytes_max < 100 * evaluator.spent() as u64, "{pattern:.40}: {heap:?}");
    }
}

#[test]
fn the_conditions_of_a_check_share_one_budget() {
    let mut evaluator = Evaluator::new(Context::EMPTY);
    let condition = Condition("x:int\nx < 2");
    let outcomes = std::iter::repeat_with(|| evaluator.holds(condition, r#"{"x":1}"#));
    let answered = outcomes.take(100_000).take_while(|it| *it == Ok(true)).count();
    assert!((1_024..100_000).contains(&answered), "{answered}");
    assert_eq!(evaluator.holds(Condition("\ntrue"), Context::EMPTY), Err(Unanswerable::TooComplex));
}

/// Random expressions, mostly ill typed and with values at the edges, must end in some outcome.
/// A panic would be contained, so a hook counts them.
#[test]
fn random_expressions_end_without_a_crash() {
    static PANICS: AtomicUsize = AtomicUsize::new(0);

    fn expression(random: &mut StdRng, depth: u32) -> String {
        const LEAVES: &str = "x y l m s t d ip 0 -9223372036854775808 18446744073709551615u 1e308 '' 'é' b'a' null true";
        const FORMS: &str = "($+$) ($-$) ($*$) ($/$) ($%$) ($<$) ($==$) ($||$) ($&&$) ($?$:$) -$ !$ [$,$] {'a':$} $[$] $.a \
            has($.a) size($) int($) uint($) double($) string($) bytes($) dyn($) type($) duration($) timestamp($) ipaddress($) \
            $.matches($) $.in_cidr($) $.getHours($) $.getDayOfYear() $.all(y,$) $.map(y,$) $.filter(y,$)";
        let among = if depth == 0 || random.random_ratio(1, 4) { LEAVES } else { FORMS };
        let form = *Vec::from_iter(among.split(' ')).choose(random).unwrap();
        let mut parts = form.split('$').map(str::to_owned);
        let first = parts.next().unwrap();
        parts.fold(first, |text, part| format!("{text}({}){part}", expression(random, depth - 1)))
    }
    let parameters =
        "x:any y:int l:list<any m:map<any s:string t:timestamp d:duration ip:ipaddress";
    let context = json!({"x": -0.0, "y": i64::MAX.to_string(), "l": [1, "a", []], "m": {"a": {"a": 1}}, "s": "+99:99",
                         "t": "9999-12-31T23:59:59Z", "d": "2562047h", "ip": "::"});
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.fetch_add(usize::from(panics::is_contained()), Ordering::Relaxed);
        print(panic);
    }));
    let mut random = StdRng::seed_from_u64(0);
    let mut answered = 0;
    for _ in 0..5_000 {
        let expression = format!("{} == x", expression(&mut random, 3));
        let verdict = checked(parameters, &expression);
        answered +=
            usize::from(unchecked(parameters, &expression, &context).is_ok() && verdict.is_ok());
    }
    assert!(answered > 500, "too narrow a test: {answered}");
    for _ in 0..5_000 {
        openfga::Case::random(&mut random).our_verdicts();
    }
    assert_eq!(PANICS.load(Ordering::Relaxed), 0);
}

/// The library keeps a map in the order of a hash that differs from one map to the next.
#[test]
fn a_macro_goes_through_a_map_in_the_order_of_its_keys() {
    let context = json!({"x": {"c": 1, "a": 1, "d": 1, "b": 1}});
    for expression in [
        "x.map(it, it) == ['a', 'b', 'c', 'd']",
        "x.filter(it, it > 'a')[0] == 'b'",
        "{3: 0, 1: 0, 2: 0}.map(it, it) == [1, 2, 3]",
    ] {
        for _ in 0..20 {
            assert_eq!(holds("x:map<int", expression, &context), Ok(true), "{expression}");
        }
    }
}
