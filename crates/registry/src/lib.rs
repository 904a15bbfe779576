//! Who is in a fleet, their keys, and the paths between them.
