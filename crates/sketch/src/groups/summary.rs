//! Figures about groups whose values are numbers.

use serde::{Deserialize, Serialize};
use serde_json::Number;
use utoipa::ToSchema;

use crate::values::HostValue;

/// Figures over the matches whose value is a number, each host counting once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupsSummary {
    pub hosts: u64,
    /// The other matches, whose value is of another type, failed or is unnamed.
    pub left_out: u64,
    /// Exact if all are integers and it fits 64 bits. It stops at the largest finite double.
    #[schema(value_type = f64)]
    pub sum: Number,
    #[schema(value_type = f64)]
    pub least: Number,
    #[schema(value_type = f64)]
    pub greatest: Number,
    pub mean: f64,
    pub percentiles: Vec<Percentile>,
}

/// The least value that at least `percent` of the hosts do not exceed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Percentile {
    /// 1, 5, 25, 50, 75, 90, 95 or 99.
    pub percent: u8,
    #[schema(value_type = f64)]
    pub value: Number,
}

const PERCENTS: [u8; 8] = [1, 5, 25, 50, 75, 90, 95, 99];

impl GroupsSummary {
    /// Takes the values in order, and every group's count. `None` if none is a number.
    pub(crate) fn new(values: &[HostValue], counts: &[u64]) -> Option<Self> {
        let numbers = values.iter().zip(counts).filter_map(|(it, &n)| Some((it.number()?, n)));
        let numbers = Vec::from_iter(numbers);
        let hosts: u64 = numbers.iter().map(|it| it.1).sum();
        let divided_by = |divisor: u64| {
            let share = |(it, n): &(Number, u64)| Some(it.as_f64()? * (*n as f64 / divisor as f64));
            numbers.iter().filter_map(share).sum::<f64>()
        };
        let exact = numbers.iter().map(|(it, n)| Some(it.as_i128()? * i128::from(*n)));
        let exact = exact.sum::<Option<i128>>().and_then(Number::from_i128);
        let sum = exact.or_else(|| Number::from_f64(divided_by(1)));
        // JSON has no infinity, and one stolen agent's value can make a sum overflow.
        let finite = |it: f64| it.clamp(f64::MIN, f64::MAX);
        let mean = sum.as_ref().and_then(Number::as_f64).map(|it| it / hosts as f64);
        let mean = mean.unwrap_or_else(|| finite(divided_by(hosts)));
        let percentile = |percent: u8| {
            let mut so_far = 0;
            let (value, _) = numbers.iter().find(|it| {
                so_far += it.1;
                100 * so_far >= u64::from(percent) * hosts
            })?;
            Some(Percentile { percent, value: value.clone() })
        };
        Some(Self {
            hosts,
            left_out: counts.iter().sum::<u64>() - hosts,
            sum: sum.or_else(|| Number::from_f64(finite(mean * hosts as f64)))?,
            least: numbers.first()?.0.clone(),
            greatest: numbers.last()?.0.clone(),
            mean,
            percentiles: PERCENTS.into_iter().filter_map(percentile).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn summary(values: &[&str], counts: &[u64]) -> Value {
        let values = Vec::from_iter(values.iter().map(|it| HostValue::from_json(it).unwrap()));
        json!(GroupsSummary::new(&values, counts))
    }

    #[test]
    fn each_host_counts_once_and_other_values_are_left_out() {
        let it = summary(&["-2", "3", "10", "\"7\""], &[1, 89, 10, 4, 2]);
        let figures = ["hosts", "left_out", "sum", "least", "greatest", "mean"].map(|key| &it[key]);
        assert_eq!(json!(figures), json!([100, 6, 365, -2, 10, 3.65]));
        let values = it["percentiles"].as_array().unwrap().iter().map(|it| &it["value"]);
        assert_eq!(json!(Vec::from_iter(values)), json!([-2, 3, 3, 3, 3, 3, 10, 10]));
        assert_eq!(summary(&["\"7\""], &[4]), Value::Null);
    }

    #[test]
    fn large_integers_add_up_exactly_and_no_sum_overflows() {
        assert_eq!(summary(&["9007199254740993"], &[3])["sum"], 27_021_597_764_222_979_u64);
        assert_eq!(summary(&["0.5", "1e308"], &[1, 3])["sum"], f64::MAX);
        assert_eq!(summary(&["-1e308", "1e308"], &[2, 2])["mean"], 0.0);
    }
}
