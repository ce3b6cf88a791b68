package org.lorvik.formats.input;

/**
 * A part of one input file that is read independently of the other parts.
 *
 * @param format opaque text with the options and with what was detected for the input
 */
public record InputSplit(String location, long offset, long length, String format) {}
