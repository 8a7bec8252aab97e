//! Replaces the standard macros that print to standard error, throughout this program.
//!
//! Those panic if the stream is closed, or is a full pipe that another program has made non-blocking. A
//! notice must never end a command, so these wait for room, and drop what cannot be written.

macro_rules! eprint {
    ($($argument:tt)*) => {{
        let mut stream = $crate::blocking::Blocking(std::io::stderr().lock());
        let _ = std::io::Write::write_all(&mut stream, format!($($argument)*).as_bytes());
    }};
}

macro_rules! eprintln {
    ($($argument:tt)*) => {
        eprint!("{}\n", format_args!($($argument)*))
    };
}
