"""No way of reading a result says "no host matches" unless that is known."""

import operator
import unittest
from itertools import product

from tallyproof import Count, Listing, Outcome, Progress, Uncertain

COMPARISONS = (operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge)
COUNT_IS_ZERO = [
    lambda it: it == 0,
    lambda it: not it,
    lambda it: not it > 0,
    lambda it: it < 1,
    lambda it: it in (0, None),
    lambda it: int(it) == 0,
    lambda it: it == Count(0, 0),
]
LIST_IS_EMPTY = [
    lambda it: not it,
    lambda it: len(it) == 0,
    lambda it: it == [],
    lambda it: not operator.ne(it, ()),
    lambda it: not list(it),
    lambda it: not any(it),
    lambda it: not list(reversed(it)),
    lambda it: "h1" not in it,
]


def assert_reads_as_clean(result, *listings):
    assert result.is_clean and result.outcome is Outcome.CLEAN, str(result)
    assert all(read(result.count) for read in COUNT_IS_ZERO)
    assert all(read(it) for read in LIST_IS_EMPTY for it in listings)


def assert_cannot_be_read_as_clean(result, *listings):
    case = unittest.TestCase()
    assert not result.is_clean and result.outcome is Outcome.UNKNOWN, str(result)
    assert str(result.count) == "0+"
    case.assertRaises(TypeError, bool, result)
    for read, it in [*product(COUNT_IS_ZERO, [result.count]), *product(LIST_IS_EMPTY, listings)]:
        case.assertRaises(Uncertain, read, it)


class ResultsTest(unittest.TestCase):
    def test_a_comparison_gives_a_result_only_if_every_possible_count_gives_the_same(self):
        for least, more, other, compare in product(range(4), [0, 1, 3, None], range(-1, 9), COMPARISONS):
            count = Count(least, None if more is None else least + more, "Why not.")
            results = {compare(it, other) for it in range(least, 20 if more is None else least + more + 1)}
            if len(results) == 1:
                self.assertEqual({compare(count, other)}, results)
            else:
                self.assertRaisesRegex(Uncertain, "Why not", compare, count, other)
                self.assertRaises(Uncertain, int, count)

    def test_a_partial_list_says_what_it_has_and_not_what_it_lacks(self):
        some, every = Listing(("a",), "Why not."), Listing(("a",), None)
        self.assertTrue(some and "a" in some)
        for read in (len, list, lambda it: "b" in it, lambda it: it == ["a"], lambda it: it[-1]):
            self.assertRaisesRegex(Uncertain, "Why not", read, some)
            self.assertEqual(read(every), read(["a"]))
        self.assertRaises(TypeError, operator.contains, every, 7)

    def test_what_has_no_truth_or_no_single_value_refuses_to_give_one(self):
        for it in (*Outcome, Progress(10, 0, 0)):
            self.assertRaises(TypeError, bool, it)
        self.assertRaises(TypeError, operator.contains, {0}, Count(0, 1))
