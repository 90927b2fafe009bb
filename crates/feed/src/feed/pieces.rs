//! Sends one range to a relay in pieces, each of which is paid for and timed by itself.

use inforce_link::{Frame, Link, LinkError};
use inforce_protocol::FromFeeder;
use tokio::time::{sleep, timeout};

use crate::server::IDLE_TIMEOUT;
use crate::{Download, Piece, Stretch};

/// What the pieces are sent on.
pub(super) trait Line {
    fn bytes_under_way(&self) -> usize;
    fn carry(&mut self, frame: &Frame) -> impl Future<Output = Result<(), LinkError>> + Send;
}

impl Line for Link {
    fn bytes_under_way(&self) -> usize {
        self.under_way().bytes
    }

    async fn carry(&mut self, frame: &Frame) -> Result<(), LinkError> {
        self.send_frame(frame).await
    }
}

/// A `stretch` of the log's past belongs to a `download`.
pub(super) async fn send_in_pieces(
    line: &mut impl Line,
    download: Option<&Download>,
    stretch: Stretch,
) -> Result<(), LinkError> {
    let mut unsent = Some(stretch);
    while let Some(piece) = Stretch::take_piece(&mut unsent) {
        let frame = Frame::encode(&match piece {
            Piece::Part(part) => FromFeeder::Part(part),
            Piece::Last(range) => FromFeeder::Range(range),
        });
        within_timeout(async {
            while let Some(wait) =
                download.and_then(|it| it.wait(frame.size(), || line.bytes_under_way()))
            {
                sleep(wait).await;
            }
            line.carry(&frame).await
        })
        .await?;
    }
    Ok(())
}

/// Each piece has its own timeout. One for the whole would cut off a slow line that works.
pub(super) async fn within_timeout(
    sending: impl Future<Output = Result<(), LinkError>>,
) -> Result<(), LinkError> {
    timeout(IDLE_TIMEOUT, sending).await.map_err(|_| LinkError::Silent(IDLE_TIMEOUT))?
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use inforce_protocol::{Head, Position};
    use tokio::time::Instant;

    use super::*;
    use crate::PART_BYTES;
    use crate::shares::tests::download;

    /// A line that takes a while over each piece, and breaks after so many.
    struct Slow {
        each_takes: Duration,
        pieces_left: usize,
    }

    impl Line for Slow {
        fn bytes_under_way(&self) -> usize {
            0
        }

        async fn carry(&mut self, _: &Frame) -> Result<(), LinkError> {
            sleep(self.each_takes).await;
            self.pieces_left = self.pieces_left.checked_sub(1).ok_or(LinkError::Closed)?;
            Ok(())
        }
    }

    fn stretch(pieces: usize) -> Stretch {
        let head = Head::default();
        let range = head.range_since(&head, vec![0; pieces * PART_BYTES].into());
        Stretch { upto: Position::ZERO, since: Instant::now().into_std(), range }
    }

    #[tokio::test(start_paused = true)]
    async fn a_range_may_take_minutes_as_long_as_it_moves() {
        let began = Instant::now();
        let mut line = Slow { each_takes: Duration::from_secs(20), pieces_left: 12 };
        send_in_pieces(&mut line, Some(&download("ward")), stretch(12)).await.unwrap();
        assert_eq!((line.pieces_left, began.elapsed().as_secs()), (0, 240));

        let mut stuck = Slow { each_takes: 2 * IDLE_TIMEOUT, pieces_left: 12 };
        let sent = send_in_pieces(&mut stuck, None, stretch(12)).await;
        assert!(matches!(sent, Err(LinkError::Silent(_))), "{sent:?}");
    }

    /// Whole, these ranges would come to twice the allowance.
    #[tokio::test(start_paused = true)]
    async fn links_that_break_are_charged_only_for_what_they_carried() {
        let download = download("ward");
        let long = stretch(256);
        for _ in 0..1_024 {
            let mut line = Slow { each_takes: Duration::ZERO, pieces_left: 0 };
            send_in_pieces(&mut line, Some(&download), long.clone()).await.unwrap_err();
            assert_eq!(download.wait(0, || 4 << 20), None, "the allowance is spent");
        }
    }
}
