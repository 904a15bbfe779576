use std::{ops::Range, path::Path};

use plotters::{
    coord::ranged1d::{AsRangedCoord, ValueFormatter},
    prelude::*,
};

/// From the palette of Okabe and Ito, which colour-blind readers can tell apart. The last series
/// is the one that was chosen, and gets the last colour and a thicker line.
const COLOURS: [RGBColor; 4] =
    [RGBColor(204, 121, 167), RGBColor(0, 158, 115), RGBColor(230, 159, 0), RGBColor(0, 114, 178)];

pub struct Plot<'a> {
    pub title: &'a str,
    pub x_label: &'a str,
    pub y_label: &'a str,
    pub y_range: Range<f64>,
    pub legend: SeriesLabelPosition,
    pub series: Vec<(&'a str, Vec<(f64, f64)>)>,
}

impl Plot<'_> {
    pub fn draw<X>(self, x_range: X, file: &Path) -> anyhow::Result<()>
    where
        X: AsRangedCoord<Value = f64>,
        X::CoordDescType: ValueFormatter<f64>,
    {
        let canvas = SVGBackend::new(file, (760, 420)).into_drawing_area();
        canvas.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&canvas)
            .caption(self.title, ("sans-serif", 21))
            .margin(16)
            .x_label_area_size(46)
            .y_label_area_size(54)
            .build_cartesian_2d(x_range, self.y_range)?;
        let whole = |value: &f64| format!("{value:.0}");
        (chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.1)))
            .label_style(("sans-serif", 16))
            .x_desc(self.x_label)
            .y_desc(self.y_label)
            .x_label_formatter(&whole)
            .y_label_formatter(&whole)
            .draw()?;
        let unused = COLOURS.len() - self.series.len();
        for ((name, points), colour) in self.series.into_iter().zip(&COLOURS[unused..]) {
            let style = colour.stroke_width(if Some(colour) == COLOURS.last() { 3 } else { 2 });
            let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
            chart.draw_series(LineSeries::new(points, style))?.label(name).legend(key);
        }
        (chart.configure_series_labels().position(self.legend))
            .label_font(("sans-serif", 16))
            .background_style(WHITE.mix(0.85))
            .draw()?;
        Ok(canvas.present()?)
    }
}
