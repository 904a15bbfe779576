"""The fields of evidence since version 3. One that is not known here could change what the rest means."""

from ..results import Json
from .encoding import require

COUNTS = "heard unheard away switched_off"
# By the name of the field that holds them, alone or in a list.
FIELDS = {
    "evidence": """version id where group_by since_s lists patience_ms waited_for asked_at answered_at query
        registry_version tolerance reads_indicators complete hosts groups coverage rank_key cutoff complement_cutoff
        witnesses withheld not_awaited unheard_examples silent_matches hidden_matches switched_off_matches ruled_out
        unheard_stores proofs suspected_relays suspected_forgers extensions count status signature""",
    "lists": "name version digest",
    "tolerance": "unheard_ppm silent_ppm absent_ppm",
    "hosts": "matched failed lacking unheard cut_off away switched_off not_asked dormant",
    "groups": "values unnamed hosts",
    "coverage": """fleet scope not_asked matched failed failed_in_scope lacking_in_scope lacking_stores
        in_unheard_stores probably_hidden possibly_missed dormant dormant_in_scope unregistered registry_incomplete
        open_ended direct_path""",
    "fleet": COUNTS,
    "scope": COUNTS,
    "direct_path": "heard left_out was_down",
    "witnesses": "host agent verdict salt fingerprint value seal signature",
    "proofs": "report query_digest later_digests",
    "report": "relay witnesses signature",
}


def check_fields(fields: Json, holder: str = "evidence") -> None:
    known = FIELDS.get(holder, "").split()
    for name, value in fields.items():
        require(name in known, f"{name!r} is an unknown field")
        if name != "extensions":  # None of them changes the result, so a later release may add any.
            for item in value if isinstance(value, list) else [value]:
                if isinstance(item, dict):
                    check_fields(item, name)
