# A short list of text was refused as a server's message

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** Three Suricata signatures could not be replaced by two others. A short list with "Access Denied" in one line could not be published.

**Cause.** [A server's message](r3-063-error-page-replaces-a-list.md) was known by its sentences, and these entries are sentences.

**Fix.** A list of text is refused only if it starts with the words of an error, or has them in every line. Another model showed the need for the second with "Internal Server Error". If it has them further on, it is refused only where it would replace a longer list and keep none of its entries. A JSON list of strings is always taken.

**Test.** `a_list_of_text_may_be_of_sentences`, in `crates/indicators/tests/feed_misreadings.rs`.

**Cost.** A server's plain message in words that we do not know can replace a list of text.
