//! The values that hosts give for an expression: when two are equal, how each is shown, and in what
//! order they are listed. A value is hostile text, since any host may have been stolen.

mod literal;
mod page;
mod value;

pub use self::{
    literal::canonical,
    page::{HOSTS_PER_VALUE, Order, Page, Paging, ValueCount},
    value::{HostValue, Shown, elements},
};
pub(crate) use literal::{Literal, read};
