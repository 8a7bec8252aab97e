//! Waits for a standard stream even if another program that shares it, such as Node.js, has made it non-blocking.

use std::io::{ErrorKind, Read, Result, Write};
use std::time::Duration;

pub struct Blocking<T>(pub T);

fn when_ready<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match attempt() {
            Err(why) if why.kind() == ErrorKind::WouldBlock => {
                std::thread::sleep(Duration::from_millis(5));
            }
            outcome => return outcome,
        }
    }
}

impl<T: Read> Read for Blocking<T> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        when_ready(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for Blocking<T> {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        when_ready(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> Result<()> {
        when_ready(|| self.0.flush())
    }
}

#[cfg(test)]
mod tests {
    use std::io::LineWriter;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn all_gets_through_a_channel_that_is_non_blocking_at_both_ends() {
        let (input, output) = UnixStream::pair().unwrap();
        for end in [&input, &output] {
            end.set_nonblocking(true).unwrap();
        }
        let sent = String::from_iter((0..500_000).map(|it| format!("{it}\n")));
        let reader = std::thread::spawn(|| std::io::read_to_string(Blocking(input)));
        let mut output = Blocking(LineWriter::new(output));
        output.write_all(sent.as_bytes()).unwrap();
        output.flush().unwrap();
        drop(output);
        assert!(reader.join().unwrap().unwrap() == sent);
    }
}
