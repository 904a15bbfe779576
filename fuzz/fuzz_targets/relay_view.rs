#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| (tallyproof_fuzz::RELAY_VIEW.run)(input));
