/** A program with two output columns. */
package com.example.hits;
